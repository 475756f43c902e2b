# Bug 1119: a reconnection forgot that BFD was up

**Who found it.** A tester.

**How it showed.** A peer that died just then was not found dead.

**The cause.** The new session began in Down.

**The fix.** It inherits BFD that has the C bit. Other BFD may have restarted with its peer, and is still left to the hold timer in that one interval.

**The test.** `a_router_with_the_c_bit_is_found_dead_although_it_has_just_reconnected`, and the case `reconnection_forgets_that_bfd_was_up`.

**The cost.** None.
