# Bug 3412: a rollback over a command of 0.3.0 undid none of the files' orders

**Mended.**

**Who found it.** A tester of the fixes. No release had it.

**How it showed.** After an upgrade, `config rollback 2` succeeded, and left a bad file's shutdown in force and its removed route away. So did a rollback over a file that added 9,000 peers.

**The cause.** A change without an exact record counted as having named every order.

**The fix.** Only a record counts. Held orders stay, and the rest go back, as in 0.3.0.

**The test.** `rollback_over_an_old_command_skips_a_files_orders.py`.

**The cost.** A rollback over a `peer enable` or `route remove` that was given under 0.3.0 undoes it.
