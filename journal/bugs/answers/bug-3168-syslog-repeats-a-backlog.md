# Bug 3168: over a slow link, syslog gets the start of a backlog for ever

**Open.**

**Who found it.** A tester of connectors.

**How it showed.** At 1 Mbit/s, a server got the first 5,400 of 8,000 events again and again, and nothing later.

**The cause.** By reading: A whole batch must be written in 5 s, or begins anew.

**What is left.** No fix has been tried. The proposal: Bound a batch, and time out only for lack of progress.

**The test.** `syslog_repeats_a_backlog_for_ever.py`, which is expected to fail.
