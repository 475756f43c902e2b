# Bug 1152: enabling BFD again ended a session

**Who found it.** A tester of this round's fixes.

**How it showed.** A peer that had stopped its BFD was closed.

**The cause.** The first fix of bug 942 never expired a disabled session.

**The fix.** It expires without a word.

**The test.** `once_bfd_is_switched_off_the_router_is_not_told_down_for_its_silence`, and the case `bfd_enabled_again_ends_a_session`.

**The cost.** None.
