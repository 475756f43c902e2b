# Bug 998: a released cluster confirmed a `peer disable`

**Who found it.** A tester of upgrades.

**How it showed.** Its outdated text had the peer disabled, so the command exited with 0, and the peer stayed up.

**The cause.** Only a change of the text was refused.

**The fix.** A silent cluster also refuses an edit, a file or a rollback that changes nothing.

**The test.** `a_silent_cluster_confirms_no_change_although_its_own_text_has_it`, and the case `released_cluster_confirms_a_disable`.

**The cost.** None.
