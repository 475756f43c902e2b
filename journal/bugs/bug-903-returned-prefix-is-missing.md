# Bug 903: a slow client lacks a prefix that has returned from another origin

**Mended, unless the shard changes its owner meanwhile.** **Found** by a tester of export. [The design](../loc-rib-views.md) had admitted it.

**Seen.** A client that read again was sent the withdrawals of twelve such prefixes at once, and lacked them for over 30 s.

**Cause.** Such a route has a new position. Its old one is withdrawn before all else, but the new one waited for its turn in the backlog.

**Fix.** A route that returns keeps its position, and so is only replaced. The shard's owner remembers the homes of the routes that it has withdrawn, and names that home in its batch (`select/homes.rs`).

**The first fix** stays, for the routes that the owner does not remember. The table remembers the last 4,096 spans to which routes have returned. Those follow the withdrawals in the same offer, with room of their own (`export/overtaking.rs`).
Under heavy churn that begins once the peer has been behind for 15 s, since quick peers would stop sharing their steps.

That alone left a client without thousands of routes for over 30 s: all withdrawals went at once, and the announcements followed as fast as it read.
[Bug 1184](bug-1184-returned-labelled-routes.md) was the same fault in labelled unicast.

**Wrong guesses.** That to keep a route's position, all nodes must remember the same withdrawn routes. The log has always carried the home.
An early version let any number of returns overtake, and laggards no longer shared their steps.

**Cost.** Up to 144 KiB for each shard, on its owner, for 10 to 20 minutes after the withdrawals. One lookup in the Loc-RIB for each route that the owner adds or withdraws, which was not timed.
A returned route packs by its former origin, as a replaced one does.

**Left.** The owner forgets a route after that time, or after 7,168 to 14,336 further withdrawals in its shard. A new owner knows only those that a session copied on its node still holds.
A slow client is then sent the withdrawal, which was a real one, and only the first fix shortens the gap.

**Test.** `routes_that_return_from_other_origins_keep_their_positions_for_a_while` and `FORM=unicast returned_routes_are_withdrawn.py`.
For the first fix, `routes_that_return_under_another_origin_go_ahead_of_the_backlog` and `returned_prefix_is_missing_at_a_slow_client.py`.
