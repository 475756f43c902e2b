# Bug 1933: recalled nodes could hold all copies of a session

**Who found it.** A tester of [the peer check](../../peer-check.md), before its release.

**How it showed.** Three nodes of seven were drained, and each could "be stopped". An outage of the router recalled all three. Their power was then cut together, and 9 of 60 sessions ended (P7).

**The cause.** A recalled node is given work like any other, although its operator counts it as gone.

**The fix.** Two drained nodes at most are recalled at a time, so every session keeps a copy on a node that stays. The majority never counted on them.

**What is left.** If only a third drained node reaches the peers, it is not tried. To cut a recalled node's power is a crash, and uses up that redundancy.
The older last resort for [a proven fault](bug-439-drained-node-is-the-only-way.md) has no such limit, as the sessions would end without it.

**The test.** The case `recalled_nodes_lose_their_power.py`.
