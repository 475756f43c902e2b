# Bug 1462: a restore believes an outdated file

**Who found it.** A tester of the operator's tools.

**How it showed.** It took an address that a node had left, if the file had no `id`, or if it was a `second_address`. The command says which addresses it uses.

**The cause.** `refuse_outdated` needs the backup's id in the file, and knew only former values of `address`.

**The fix.** Former second addresses are read from the history's texts. A file without an `id` is still believed: to delete that is what 0.2.0 tells the operator whose node has moved back. A second reader suggests a flag for that, which was not tried.

**The test.** The case `restore_believes_an_outdated_file.py`, which passes with `HOW=second`, and is expected to fail without.

**The cost.** None.

**Wrong guesses.** That former second addresses need a new field on disk.
