# Bug 1181: a hand-over strands a default route

**Found** by a tester of the fix of [bug 919](../export/bug-919-default-points-at-its-receiver.md), which caused it. It was never released.

**Seen.** After a hand-over from 0.2.0, removing `default_originate` did not withdraw the route from the client that was its next hop. After going back, that client got a withdrawal of a route that it lacked.

**Cause.** A hand-over does not compare the originated route, so each release took the peer to hold what it would have sent itself. We had known that the route stays, and missed that it outlives the key.

**Fix.** That of bug 919 was undone, and then made again with a rule for the hand-over.

**Test.** `own_routes_follow_a_hand_over.py`.
