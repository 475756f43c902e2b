# Bug 1387: a cut-off ingress node says that BFD is down

**Who found it.** A tester of the fixes to the network and BFD.

**How it showed.** Two of 48 sessions ended, of peers that ask for under 1 s before they are up, against RFC 5880.

**The cause.** The former owner's Init probably expires into Down under its lease (bug 1235).

**The fix.** Not tried.

**The test.** `cut_off_ingress_says_bfd_is_down.py`, which is expected to fail.
