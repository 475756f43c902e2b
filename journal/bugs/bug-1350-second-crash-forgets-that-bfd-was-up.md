# Bug 1350: a second crash forgets that BFD was up

**Who found it.** A tester of the fixes to graceful restart and BFD.

**How it showed.** A router with the C bit died with a reset just after reconnecting. Its routes were still there after 35 s.

**The cause.** The deadline of bug 1119 ends with the connection (read).

**The fix.** Not tried.

**The test.** `second_crash_forgets_that_bfd_was_up.py`, which is expected to fail.
