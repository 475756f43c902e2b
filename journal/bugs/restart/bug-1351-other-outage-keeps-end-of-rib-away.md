# Bug 1351: another outage's source kept End-of-RIB away

**Who found it.** A tester of the fixes to graceful restart and BFD.

**How it showed.** A client had none after 45 s.

**The cause.** All outages shared one wait (read).

**The fix.** That of bug 1233.

**The test.** `other_outage_keeps_end_of_rib_away.py`.
