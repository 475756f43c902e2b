# Bug 1387: a cut-off ingress node says that BFD is down

**Who found it.** A tester of the fixes to the network and BFD.

**How it showed.** Two of 48 sessions ended, of peers that ask for under 1 s before they are up, against RFC 5880.

**The cause.** The former owner's Init had brought the peer up, and expired into Down under its lease (bug 1235).

**The fix.** A peer that may be up is not told Down before we have listened for it. That held for a new session, and now also holds when Init expires.

**The test.** `a_router_that_our_init_has_brought_up_is_not_told_down_under_a_former_owners_lease`, and the case `cut_off_ingress_says_bfd_is_down`.

**The cost.** If a handshake with a passive peer is lost, we call again 5 s later by default.
