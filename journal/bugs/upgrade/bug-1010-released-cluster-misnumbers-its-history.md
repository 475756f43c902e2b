# Bug 1010: a released cluster listed its last version under the next number

**Who found it.** A tester of the manual's caveats.

**How it showed.** Revision `2-...` was version 3, and there was no version 2.

**The cause.** A release raises the version, so that changes on their way fail. The history took its newest entry's number from that version.

**The fix.** The entry keeps the number in its revision, and the raised one is listed as `unchanged by a hand-over`.

**The test.** `a_version_that_a_hand_over_has_used_up_renumbers_no_other`, and the case `released_cluster_misnumbers_its_history`.

**The cost.** None.
