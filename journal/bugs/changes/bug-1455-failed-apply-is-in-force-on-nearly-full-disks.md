# Bug 1455: a failed `apply` was in force on nearly full disks

**Who found it.** A tester of the operator's tools.

**How it showed.** With 100 KB free, a file of 170 KB took effect unsaved, and no later change could be made.

**The cause.** The disks were tried with the old size.

**The fix.** The nodes are also asked for their free space. A disk that fills in between still leaves the change in force, and the command says so.

**The test.** The case `failed_apply_is_in_force_on_nearly_full_disks.py`.

**The cost.** One more question for a text of over 4 KB.
