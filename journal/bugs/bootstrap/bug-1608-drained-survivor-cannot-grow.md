# Bug 1608: a refused addition advised a removal

**Who found it.** A tester of the operator's tools.

**How it showed.** The sole survivor of a recovery was drained. Adding nodes, as the runbook says, was refused with the advice `node remove --force`.

**The cause.** Additions and removals shared one text, which named no remedy for a drain.

**The fix.** The refusal names `node undrain` if a node is drained, and `node add --force` for an addition. The runbook says to undrain first. The refusal itself stays, as an operator may stop a drained node at any time.

**The test.** `an_addition_that_a_drain_bars_names_its_remedy`, and the case `recovered_drained_node_cannot_grow.py`.

**The cost.** None.
