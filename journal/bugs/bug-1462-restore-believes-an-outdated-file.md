# Bug 1462: a restore believes an outdated file

**Who found it.** A tester of the operator's tools.

**How it showed.** It took an address that a node had left, if the file had no `id`, or if it was a `second_address`. The command says which addresses it uses.

**The cause.** `refuse_outdated` needs the backup's id in the file, and the history lists only former values of `address`.

**The fix.** Not tried. To delete the `id` is what 0.2.0 tells the operator whose node has moved back, so that must keep working. Former second addresses would need a new field on disk.

**The test.** The case `restore_believes_an_outdated_file.py`, also with `HOW=second`, which is expected to fail.
