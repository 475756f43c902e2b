# Bug 2400: with a steering hook, a drain or SIGTERM could wait for ever

**Who found it.** A tester of the hook, in a rolling restart.

**How it showed.** The route had moved, but the departing node stayed `draining`. That happened whenever the next target owned every session of one IP version.

**The cause.** Only steering noted that a peer's packet had followed the route. The segments of a node's own sessions go straight to their threads.

**The fix.** With a hook, those threads report such segments at every tick.

**The test.** `hook_steers_in_a_cloud.py restarts`.

**The cost.** One message between threads for each tick.
