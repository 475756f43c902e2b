# Bug 903: a slow client lacks a prefix that has returned from another origin

**Mended, within a bound on memory.** **Found** by a tester of export. [The design](../../loc-rib-views.md) had admitted it.

**Seen.** A client that read again was sent the withdrawals of twelve such prefixes at once, and lacked them for over 30 s.

**Cause.** Such a route has a new position. Its old one is withdrawn before all else, but the new one waited for its turn in the backlog.

**Fix.** A route that returns keeps its position, and so is only replaced. The shard's owner names the former home in its batch (`select/homes.rs`).
Every node remembers the homes of withdrawn routes as it applies the log, and a copy of the Loc-RIB carries them (`loc_rib/former_homes.rs`). So neither a new owner nor time loses them.

At first only the owner remembered them, for 10 to 20 minutes. After five nodes had restarted in turn, a slow client was then sent 1,593 withdrawals of 4,000 live routes. Now it is sent none.

**The first fix** stays, for the routes that are not remembered. The table remembers the last 4,096 spans to which routes have returned. Those follow the withdrawals in the same offer, with room of their own (`export/overtaking.rs`).
Under heavy churn that begins once the peer has been behind for 15 s, since quick peers would stop sharing their steps.

That alone left a client without thousands of routes for over 30 s: all withdrawals went at once, and the announcements followed as fast as it read.
[Bug 1184](bug-1184-returned-labelled-routes.md) was the same fault in labelled unicast.

**Wrong guesses.** That to keep a route's position, all nodes must remember the same withdrawn routes. The log has always carried the home.
An early version let any number of returns overtake, and laggards no longer shared their steps.

**Cost.** 10 to 20 bytes on every node for each withdrawn route, up to 36 MiB or a tenth of the share for routes. It gives way to live routes, so no peer is closed for it. A copy takes 8 bytes for each.
Every node hashes and stores each withdrawal, and the owner looks up each route that it adds. Neither was timed.
A returned route packs by its former origin, as a replaced one does.

**Left.** A route is forgotten after 7,168 to 14,336 further withdrawals in its shard, which is two to three full tables for all shards. A budget under 1 GiB, or a nearly full one, keeps fewer.
A copy takes no more of a shard's homes than fit one piece, and pieces are small at its start and on a slow link.
A slow client is then sent the withdrawal, which was a real one, and only the first fix shortens the gap.

**Test.** `routes_that_return_from_other_origins_keep_their_positions`, `so_they_do_under_a_new_owner`, and `FORM=unicast returned_routes_are_withdrawn.py`, also with `RESTARTS=1`.
For the first fix, `routes_that_return_under_another_origin_go_ahead_of_the_backlog` and `returned_prefix_is_missing_at_a_slow_client.py`.
With `FORM=unicast RESTARTS=1 OTHERS=1` the former case shows what is left, and is expected to fail: 1,593 withdrawals of 4,000 live routes. Without the restarts it passes, as the slow client's tombstones keep their positions.

**A second reader** has since found that what is left [is a limit](../../checked-limits.md).
