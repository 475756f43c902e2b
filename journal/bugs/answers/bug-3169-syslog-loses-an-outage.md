# Bug 3169: syslog loses 15 s of events when the server's cable is pulled

**Open.**

**Who found it.** A tester of connectors.

**How it showed.** About 32 of 81 numbers never arrived.

**The cause.** By reading: A batch counts as sent once the node's own kernel has it.

**What is left.** No fix has been tried. The proposal: Wait until the server has acknowledged it.

**The test.** `syslog_loses_events_of_an_outage.py`, which is expected to fail.
