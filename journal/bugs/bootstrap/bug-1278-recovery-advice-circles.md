# Bug 1278: `cluster recover --with` called the newest disk out of date

**Who found it.** A tester of the operator's tools.

**How it showed.** A survivor had been removed while it was off. The command sent the operator to that node's older disk, and the resulting cluster sent them back.

**The cause.** Every survivor that the disk did not list was taken for one that had been added later.

**The fix.** For a node that the history lists as removed, the command says so, and advises `--without`. One disk cannot tell whether the node was added again, so the command still refuses, and names that exception.

**The tests.** `a_removed_node_is_no_survivor_and_makes_no_disk_out_of_date` fails without the fix, and follows the advice. The case is `recovery_advice_goes_in_a_circle.py`.

**The cost.** None.
