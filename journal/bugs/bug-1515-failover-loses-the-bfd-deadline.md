# Bug 1515: a failover loses the deadline of BFD that was up

**Who found it.** A tester of the fix of [bug 1350](bug-1350-second-crash-forgets-that-bfd-was-up.md). It showed before that fix too.

**How it showed.** A router with the C bit died just after reconnecting, and its session's node crashed 4 s later. The routes were still there after 35 s.

**The cause.** That deadline is not in the session's journal (read).

**The fix.** Not tried. It needs a record of the deadline, and of where the peer's stream stood, so that a successor still sees the signs of life of [bug 1119](bug-1119-reconnection-forgets-that-bfd-was-up.md).

**The test.** `FAILOVER=1 second_crash_forgets_that_bfd_was_up.py`, which is expected to fail.
