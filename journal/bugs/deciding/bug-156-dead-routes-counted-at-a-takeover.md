# Bug 156: a new owner counted dead routes, and reset a peer that was within its limit

**How it showed.** As a doubt about [bug 144](bug-144-dead-route-purged-early.md), and then in a unit test. A peer that may have two routes ends a refresh without its two, the owner purges them, and the peer announces two others.
The owner dies, and its successor sends a Cease and holds the peer down. No run on real processes has shown it.

**Cause.** Each copy purges for itself, and a standby only once it has parsed all that was fed. Its dead routes counted towards `max_prefixes`, after the replay and at each announcement until the purge was done.
With nothing to replay the judgement was skipped while a purge ran, so a limit that had been lowered meanwhile was not applied until the next announcement.

**Fix.** A new owner notes which routes are dead at the end of its replay. If the peer passes its limit before they are purged, they are counted, shard by shard as far as is needed, and taken off. Once they are purged the limit is judged again.
The judgement after the replay is never skipped.

**Test.** `a_new_owner_counts_no_route_towards_the_limit_that_the_last_had_purged`, `a_new_owner_applies_a_lowered_limit_although_it_has_yet_to_purge`, and
`refreshes_restarts_and_new_copies_lose_no_route_and_no_session_at_a_move` fail without it. Two tests beside them check that no peer keeps the extra room.

**Cost.** At most one more walk over a peer's routes for each takeover, and only where the session would otherwise have ended. A peer that announces again what was taken off can be past its limit by that many, until that sweep ends.
The count eases the limits on bytes only as a higher `max_prefixes` would, and the one on paths to a prefix not at all. No format changes.

**Wrong guess.** That finishing the purge first would do. A standby can also hold dead routes that it may not purge yet.

**A second reader** timed the walk, which was one step: that is [bug 164](bug-164-unsliced-count-of-dead-routes.md). They also ran a peer that revives its dead routes and kills them all again between takeovers.
It gains `max_prefixes` at each takeover that comes before a purge, and the first purge ends it. So one takeover could double what a peer holds, for one sweep. It no longer can (`a_peer_gains_no_room_by_reviving_its_dead_routes_after_a_takeover`).
The rest was only read. A peer cannot put that purge off with more refreshes, as purging goes before the next walk.

**A second reader**, another, showed that a takeover still reset a peer with 768 dead and 768 live paths to one prefix, or with 10 MB of each in one shard. Where the count excuses the number of routes and the peer
is still past a limit, a purge that is due is now finished first, in the same slices. Its input, or the takeover, waits for that, and only where the session would otherwise have ended.
`a_takeover_spares_a_peer_with_many_dead_paths_to_one_prefix` and `a_takeover_spares_a_peer_whose_dead_routes_have_large_attributes` fail without it.
A third reader only read this change, and found no fault: each turn purges one shard and counts as work, so it ends and keeps to its budget, and it purges only below `swept`, which moves once a checkpoint has confirmed the withdrawals.

**A standby that lagged by a whole refresh** still reset such a peer. It dated a route just before the next beginning that the journal still told of ([bug 144](bug-144-dead-route-purged-early.md)), and so could purge it only a sweep after its owner.
But every copy parses the markers too. It now notes where the last beginning was, or else where it took the input up, and dates a late route there. That is exact against every beginning, so all copies may purge the same routes.
`so_does_a_takeover_by_a_standby_that_lagged_by_a_whole_refresh` and `a_standby_purges_what_its_owner_does_however_late_it_parses` fail without it. The latter and bug 144's two mixes passed 50,000 orders each, once.
`markers_may_be_parsed_again` expects the new dates, which are again three exact values on the same sides of both beginnings.

It costs eight bytes for each copy of a session, and no format changes. As before, a copy that takes the input up in mid-epoch and parses it late may hold a set under two dates until the next refresh.
Our wrong guess was that the limits had to give way, by waiting for the next sweep or by being suspended until then.

**A second reader** of that change found no fault. Both tests fail with the old dates. Three mixes fail if the owner does not note a beginning, and if winding back does not move the note.
6,000 longer orders passed, once, with markers of IPv6 and of an unknown family, withdrawals, and a standby that parses a few messages at a time. In each, both copies ended with as many routes as the shards had.
