# Bug 109: a recovery with one survivor kept a change on trial

**How it showed.** In a test, four nodes of five were lost while a change awaited `config confirm`. After `cluster recover` it was still in force, though the runbook
says that it is rolled back first.

**Cause.** The rollback was part of the removal of the dead nodes, which a single survivor skips.

**Fix.** It follows every founding.

**Test.** `a_recovery_ends_a_trial_and_removes_the_dead_although_a_survivor_is_drained` in `stratus/src/api/tests.rs` failed before the fix.

**Cost.** None.

**A second reader** read the fix, and saw the test fail without it. The random recoveries of [bug 105](../bootstrap/bug-105-founding-after-a-failed-recover.md) had trials and lone survivors.
