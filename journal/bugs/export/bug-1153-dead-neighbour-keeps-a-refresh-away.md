# Bug 1153: a dead neighbour kept a refresh and End-of-RIB away

**Who found it.** A tester of this round's fixes.

**How it showed.** A router that had lost power with another got no answer to its refresh, and no End-of-RIB for 180 s.

**The cause.** The fix of bug 928 waited for the dead one, and no refresh began before End-of-RIB.

**The fix.** A refresh is answered without markers. A peer that still acknowledges our bytes does not count as cut off. A source without a session is awaited for 24 s at most. [The design](../../end-of-rib-waits.md#a-dead-source-and-a-late-one) shows why no fact can replace that limit.

**The test.** `a_refresh_is_answered_while_end_of_rib_is_withheld`, `after_an_outage_in_part_only_a_source_that_is_back_is_awaited_beyond_p3`, `a_silent_peer_that_acknowledges_everything_was_not_cut_off`, and the case `dead_neighbour_keeps_a_refresh_away` in both forms.
The test of bug 1154 demanded 179 s for an absent source, which is this bug. It now demands the whole of the new limit.

**The cost.** If a source returns over 20 s after the client, the client lacks its routes meanwhile, as in 0.2.0.
