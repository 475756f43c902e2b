# Bug 403: a second operator's bare rollback undid the first one's

**Who found it.** A tester of the operator's tools.

**How it showed.** Two operators with accounts of their own each listed the history and rolled back. The second put the bad change back.

**The cause.** The fix of [bug 346](../changes/bug-346-second-rollback.md) was a note that only the first one's account had.

**The fix.** The history marks each version that a rollback made, and that note is gone.

**The test** is the case `other_account_undoes_a_rollback`, and the end of `a_rollback_names_the_version_before_the_first_that_was_not_seen`, which now sets the mark in place of the note.

**The cost.** A key more in the history, which earlier releases pass over. Their rollbacks have no mark.
