# Bug 199: a copy of any slot excused every peer's flood

**How it showed.** By reading, and then with two real workers. While one was getting a copy of some slot, a peer of another slot sent it routes that import rejects. It took 140 MiB of a share of 96, where the test stops, and was not closed (I9).
After a node's death all survivors take on work at once, so none would have closed it. No run on real processes has shown it.

**Cause.** While a node took on any work, all that any peer's Adj-RIB-In and paths grew by was taken for that work.

**Fix.** An Adj-RIB-In's growth is excused only while its own slot is being copied. So the owner of the peer's session always counts it.

**Tests.** `a_copy_of_another_slot_does_not_excuse_a_peers_flood` fails without it. `a_copy_of_its_own_slot_is_not_its_growth` and `new_shards_are_excused_in_full_while_their_peer_churns` hold the other side.

**Cost.** A feed that loads during a takeover is judged as it would be a moment later. Each group of sessions reports a set of slots in place of a flag, and nothing changes between nodes.

**Not covered.** What a peer adds to a node's shards in that time is still excused there, as nothing tells it from what a new shard brings. By reading, a peer that announces and withdraws by turns can so have more of its growth excused.

**A second reader** saw the test fail without the fix, and found a new harm. New shards are set off against a dip in their peer's routes (bug 182), and the Adj-RIB-In's return from that dip was no longer excused.
So on a nearly full node a feed that only flapped during a takeover was closed. Now, while work comes, an Adj-RIB-In may return to its size when the count began, or when its slot was copied.
`a_feed_whose_routes_flap_while_new_shards_come_may_have_them_back` fails without this, and `flaps_while_work_comes_let_no_adj_rib_in_grow_past_the_budget` holds the other side.

On five real nodes of 256 MiB, ten feeds each flapped a thirtieth of their routes while a death took one node from 76% to over 90% of its share. With the fixes one run of 11 closed a feed, and before them none of 8.
With a third flapping, one run of each closed feeds. Later runs showed both to be [bug 205](bug-205-work-passes-seven-eighths.md). At 66%, ten deaths, restarts, drains and returns closed nobody.

**A further reader** found that the size to return to outlived its slot. If the slot left and came back empty, its peer could fill that size again during other work, although the room had gone: 107% of the share in the tests of the blame.
Now that size falls when the slot leaves. `a_slot_that_has_left_and_come_back_empty_excuses_no_flood` fails without this. It was not tried on real processes.
