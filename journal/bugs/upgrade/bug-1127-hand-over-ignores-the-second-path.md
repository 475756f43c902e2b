# Bug 1127: neither cluster spoke after the first path failed at the commit

**Who found it.** A tester of the operator's tools and of losses of power.

**How it showed.** Both kept all their nodes over the second path, and every session timed out.

**The cause.** The new cluster and the command asked the old nodes only at their first addresses.

**The fix.** The status carries second addresses too, and both are asked.

**The test.** The case `hand_over_ignores_the_second_path`.

**The cost.** 0.2.0 names no second addresses. The copy of the routes still needs the first path, and is refused without it.
