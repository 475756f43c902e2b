# Bug 3024: the lab calls a right backup path a breach of P4

**Open.**

**Who found it.** A tester of VPNs.

**How it showed.** Once a PE's session has ended in `services`, the judge reports "got a path that is older, or never was". The lab also counts no healthy node that is taken out, and misses the sessions that a cut-off phase has lost.

**The cause.** By reading: The judge's model has no version for a lost session, so the backup matches none.

**What is left.** No fix has been tried. The proposal: Share the lost PEs between the lab's threads, and accept a backup or a withdrawal for their routes.

**The test.** `lab_blames_a_backup_after_a_lost_session.py`, which is expected to fail.
