# Bug 419: zones that are set while a node is drained pass the check, and `undrain` then has a feed closed

**Who found it.** A tester of the fix for [bug 385](bug-385-zones-close-idle-feeds.md).

**How it showed.** Of nine nodes, at most 40% full of long attributes, one is drained and put in a zone of its own. After `undrain` it gets a copy of every session, and an idle feed is closed. At 36% it fits.

Another tester added a zone of three nodes in one change. The first of them to start got a copy of every session, and four idle feeds were closed.

**The cause.** The forecast for a change of zones counts only the nodes that work now, and `undrain` has none. That for an addition takes all new nodes to start together.

**The fix.** None was tried. The forecast could count every configured node as working, as it does an added one.

**The test.** The cases `zones_set_while_a_node_is_away` and `new_zone_starts_one_by_one`.

**The cost.** None.
