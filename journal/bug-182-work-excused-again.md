# Bug 182: work that came and went excused ever more growth

**How it showed.** By reading, and then in the tests of the blame. A node stayed over three quarters full while it took on another's work and gave it back, ten times. A peer then took routes to 136% of their share
before it was closed (I9). No run on real processes has shown it.

**Cause.** What new slots and shards brought of a peer's routes was added to the size from which its growth counts. Nothing was taken off when they left, so each drain or death of another node added to it again.

**Fix.** New work is added to what the peer has on this node at the time, if that is less. So the excused size never passes the most that the node has really held for the peer.

**Test.** `work_that_comes_and_goes_lets_no_peer_grow_past_the_budget` fails without it.

**Cost.** If new work arrives while a peer has withdrawn some routes, up to that work's size counts as growth when they return.

**Not covered.** Work that has left still excuses its size once, as the blame is not told what leaves.
