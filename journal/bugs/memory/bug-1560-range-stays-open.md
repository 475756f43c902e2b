# Bug 1560: four closings for memory left a range open

**Who found it.** A tester of the core.

**How it showed.** Four addresses of one range leaked a table within 30 s, and each was closed for memory. A fifth was admitted half a second later, although the manual says that the range takes none for 30 s.

**The cause.** Each node counted only the peers that it had named itself, and whichever runs short first names a peer.

**The fix.** The order to close a peer goes to all nodes in service. The slot's owner carries it out, as before, and every node counts it.

**The test.** The case `four_closings_leave_a_range_open`.

**The cost.** A small message to each node for each order. A node that enters service has not counted the earlier ones, but closes the range when another says so.
