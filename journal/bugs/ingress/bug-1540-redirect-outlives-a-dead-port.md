# Bug 1540: a redirect outlived a node's dead port

**Who found it.** A tester of the fixes to the network.

**How it showed.** A node's port to its rack failed, and the router redirected a peer to it before BFD had noticed. That session expired (P8).

**The cause.** The others undid redirects only for a node that was out of service ([bug 1074](bug-1074-peer-in-the-rack-follows-a-redirect.md)). One with a dead port stays in service.

**The fix.** They do it for a node with any fault. A needless redirect only sends the peer to its router.

**The test.** The case `redirect_outlives_a_dead_port`.

**The cost.** None.
