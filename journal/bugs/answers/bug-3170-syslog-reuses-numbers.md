# Bug 3170: going back after a hand-over reuses syslog's numbers

**Open.**

**Who found it.** A tester of upkeep.

**How it showed.** New events came under numbers that the other cluster had used, so a collector that drops repeats lost them.

**The cause.** By reading: Nothing ends a stream when its cluster falls silent.

**What is left.** No fix has been tried. The proposal: Begin each stream anew whenever a cluster begins to speak.

**The test.** `way_back_reuses_syslog_numbers.py`, which is expected to fail.
