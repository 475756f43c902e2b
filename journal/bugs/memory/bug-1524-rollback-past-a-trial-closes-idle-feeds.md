# Bug 1524: a rollback past an unconfirmed change closed idle feeds

**Who found it.** A tester of the fixes to rollbacks, disks and `import`.

**How it showed.** Bug 1452 still showed while an unrelated change awaited confirmation.

**The cause.** Its fix exempted every rollback at such a time.

**The fix.** Only the rollback that undoes that change is exempt. One to other zones before it is refused until then.

**The test.** The case `rollback_past_a_trial_closes_idle_feeds.py`.

**The cost.** None.
