# Bug 181: a feed lost its room whenever its charge dipped

**How it showed.** By reading, and then in the tests of the blame. A feed adds a fifth of the share for routes after half is full, and another peer then fills it to 85%. When the feed's paths were hidden behind better ones
and came back, it was closed for its growth, although it had sent nothing. So it was when a quarter of its routes flapped. No run on real processes has shown it.

**Cause.** A peer was allowed the growth that it had when that *last* was no more than what was left. A dip frees memory and lowers the growth, so the two met again further down, and the allowance followed.

**Fix.** The allowance is the most that the peer has had while as much was left.

**Tests.** `a_feed_keeps_the_room_that_it_had_while_another_peer_hides_its_paths` and `it_keeps_that_room_while_its_routes_flap_and_gains_no_more` fail without it.

**Cost.** A peer that has grown and shrunk may return to that size although others have taken the room meanwhile. It is then stopped at seven eighths, by the rule for those who have lately added most, or else at fifteen sixteenths.

**Wrong guess.** That this was all part of what [bug 112](../memory/bug-112-hidden-feed.md) left uncovered. The feed's growth does count when it comes back, but it had been allowed.

**A second reader** saw both tests fail without the fix, and found a new harm. A peer grows and withdraws, a dead node's work then nearly fills the share, and the peer returns.
The rule for seven eighths leaves such work alone, so routes passed their share. Now a return must leave a sixteenth free, or keep to the allowance as it was before this fix.
`a_peer_cannot_return_to_room_that_a_dead_nodes_work_has_taken` tries 18 sizes of that work, and fails without this. So on a node that is fuller than fifteen sixteenths, a dip can still cost a feed its room.
