# Bug 479: a peer with a Restart Time of 0 was refused as a collision

**How it showed.** By reading. RFC 4724 lets a new connection replace an established one if the peer sent the capability with any family. We also wanted a Restart Time above 0, and otherwise answered Cease and probed the old connection.

**The fix.** Such a peer restarts like any other, with no family kept. So its acknowledged input is parsed first, and its routes go in one step. To abort the old session in the collision code would have been a second way to end one.

**The test.** `a_peer_with_a_restart_time_of_zero_gets_in_at_once_and_its_old_routes_go`, and `HOW=zero restart_time_and_long_messages`.

**The cost.** After a reset such a peer is shown as `restarting` for a second, with no routes.
