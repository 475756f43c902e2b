# Bug 1462: a restore believes an outdated file

**Who found it.** A tester of the operator's tools.

**How it showed.** It took an address that a node had left, if the file had no `id`, or if it was a `second_address`. The command says which addresses it uses.

**The cause.** `refuse_outdated` needs the backup's id in the file, and knew only former values of `address`.

**The fix.** Former second addresses are read from the history's texts. A file without an `id` counts as the backup's cluster's, as it does when a node starts. Only another `id` excuses an address that a node has left, because a hand-over can return to one.
The operator whose node has really moved back says so with `--moved-back NAME`.

**The test.** `a_restore_refuses_a_file_from_before_a_node_moved`, and the case `restore_believes_an_outdated_file.py`, also with `HOW=second`.

**The cost.** 0.2.0's refusal told that operator to delete the `id`, which no longer helps. The refusal now names the flag.

**Wrong guesses.** That former second addresses need a new field on disk.
