# Bug 1601: `compare` hid a route that had lost its target

**Who found it.** A tester of the operator's tools.

**How it showed.** Import policy changed a route target by mistake, so a client with RT-constrain lacked the route, and `compare --with --to` passed.

**The cause.** The fix of bug 1521 skipped a difference by the targets of our route, and not by those with which the other reflector sends it.

**The fix.** A prefix is skipped only if each target of the other's paths is on a path of ours that the client has not asked for. The client then gets it from neither.

**The test.** The case `compare_hides_a_route_that_lost_its_target.py`.

**The cost.** A route whose targets differ is reported even if the client has asked for none of them.
