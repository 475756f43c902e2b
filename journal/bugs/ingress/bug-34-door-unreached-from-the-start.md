# Bug 34: a door that the router had never reached stayed where it was

**How it showed.** `testing/cases/door_from_start.py`: after a loss of power no peer could connect, and the cluster said that all was well.

**Cause.** Until some probe has come back through the router, a lost one is blamed on nobody, as the router may send none back.

**Fix.** A node whose door has had neither a probe nor, in that IP version, any connection for 5 s puts itself on [trial](bug-33-door-deaf-to-peers.md) for 20 s, and the door moves.
It does so again after a minute, and then ever more seldom, in case the router was merely not up yet.

**Test.** The story `a_door_that_the_router_has_never_reached_moves`.

**Cost.** Behind a router that sends no probe back, an IP version without any session has its door moved now and then, and `show cluster` names a node meanwhile.

**A second reader** ran the case again, which passed, and read the fix. No hole was found.
