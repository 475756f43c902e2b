# Bug 88: a recovery stopped half-way

**How it showed.** Three nodes of five were lost while a change awaited `config confirm` (88), or while a survivor was drained (90). `cluster recover` founded a
cluster, and then failed with "the cluster runs, but cannot remove n2, n3, n4". The dead nodes stayed in the configuration, so after the next loss of power the
survivors formed no cluster. Bug 90 came with the fix of bug 68: before that, a new generation forgot the drain.

**Cause.** The second step of a recovery was an ordinary change of configuration, and was refused like one. By reading, it was also dropped if the operator
hung up during the first.

**Fix.** A recovery that has founded a cluster rolls back what awaits confirmation, and the removal is forced, as the command is. Both steps go on if the
operator hangs up.

**Test.** `recover_before_confirm`, and the same with `drained`, on real processes. It also passed with both survivors drained and a change on trial, once with
the command killed after 2 s, and once with the change's time running out meanwhile.

**Cost.** A change on trial loses the rest of its time. The history says why.

**A second reader** only read this fix. A change on trial cannot alter the nodes, so its rollback cannot undo the removal or fail on a name.

**A second reader** added `a_recovery_ends_a_trial_and_removes_the_dead_although_a_survivor_is_drained` in `stratus/src/api/tests.rs`, which needs no real processes. With one survivor it found [bug 109](../maintenance/bug-109-lone-survivor-on-trial.md).
