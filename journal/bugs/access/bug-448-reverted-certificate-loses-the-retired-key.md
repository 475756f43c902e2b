# Bug 448: an old certificate that was put back for a moment lost the retired key

**Who found it.** A tester of the second fix of bug 348, which caused it. It was never released.

**How it showed.** After a node's restart with its new certificate, the old one was installed for two seconds. No member kept it after that, and former nodes founded a rival.

**The cause.** The kept file was deleted as it was in use again, and a node could keep only what it had started with.

**The fix.** It remembers what it has deleted, and keeps that again when it is replaced.

**The test** is `and_only_until_it_is_in_use_again`, and the case `reverted_certificate_loses_the_retired_key`.

**The cost.** None.
