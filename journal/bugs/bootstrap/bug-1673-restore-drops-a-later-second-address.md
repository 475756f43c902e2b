# Bug 1673: a restore dropped a second address that was added later

**Who found it.** A tester of the latest fixes.

**How it showed.** The file was from before a node got its `second_address`, and the restored cluster lacked that.

**The cause.** `refuse_outdated` refused only addresses that the file has.

**The fix.** It also refuses a file that lacks one, if an earlier text of the backup lacks it too, and the node has not moved. `--moved-back` overrides that.

**The test.** The case `restore_drops_a_later_second_address.py`.

**The cost.** None.
