# Bug 161: `node drain` said that a node with the last copies of a session held nothing

**How it showed.** By reading, and then on the bench of whole nodes. All three copies of a session were cut off from the other four nodes. Their drains went through, for which the command said "holds nothing, and can be stopped".
Yet the session went on once they were back, so an operator who believed it would have ended that session.

**Cause.** The command took `down` for `drained`. But the last copies of a slot stay with nodes that are out of service until they are given up, ten seconds after the last was heard. And `standby_slots` did not count such a copy.

**Fix.** It counts them, and the command fails with the reason, or only warns with `--force`. The node stays drained either way.

**Test.** `a_drained_node_that_is_down_with_the_last_copies_is_not_to_be_stopped` in `stratus/src/api/tests.rs`. It calls the API and the command's verdict, and fails without the fix.
On seven real nodes the command failed for the two that had a copy, and succeeded once the session had been given up.

**Cost.** Such a drain has to be repeated.

**Wrong guess.** That all three nodes would still count. One was taken out before the others, and does hold nothing.

**A second reader** found no hole. By reading: only this command uses `standby_slots`, so `settled` and `degraded` mean what they did. A dead node whose slots were taken over, or were empty, counts nothing, so its drain succeeds as before.
`node remove` does not share the bug, as a node stays listed while it has a copy; `the_removal_of_nodes_that_are_down_with_the_last_copies_ends_no_session` now shows that.
The scenario `maintenance` passed once, but it drains through the API and does not reach the command's verdict. The audit's drains were only read.
