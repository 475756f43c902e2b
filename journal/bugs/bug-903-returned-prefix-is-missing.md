# Bug 903: a slow client lacks a prefix that has returned from another origin

**Mended for a few routes, and open for many.** **Found** by a tester of export. [The design](../loc-rib-views.md) had admitted it.

**Seen.** A client that read again was sent the withdrawals of twelve such prefixes at once, and lacked them for over 30 s.

**Cause.** Such a route has a new position. Its old one is withdrawn before all else, but the new one waited for its turn in the backlog.

**Fix.** The table remembers the last 4,096 spans to which routes have returned. Those follow the withdrawals in the same offer, with room of their own (`export/overtaking.rs`).
Under heavy churn that begins once the peer has been behind for 15 s, since quick peers would stop sharing their steps.

**Left.** The withdrawal is still sent. All withdrawals go at once, and the announcements follow only as fast as the client reads, so with many routes it lacks some for long.
[Bug 1184](bug-1184-returned-labelled-routes.md) was the same fault in labelled unicast. If routes return to over 4,096 origins at once, they come with the backlog: a peer's ranges cannot name so many exceptions.
A first version let those overtake too, and laggards no longer shared their steps. To keep a route's old position would need all nodes to remember the same withdrawn routes.

**Test.** `routes_that_return_under_another_origin_go_ahead_of_the_backlog`, and `returned_prefix_is_missing_at_a_slow_client.py`. `FORM=unicast returned_routes_are_withdrawn.py` shows what is open.
