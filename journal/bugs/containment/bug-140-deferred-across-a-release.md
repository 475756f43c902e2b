# Bug 140: after an early release, a deferred withdrawal waited for some other change

**How it showed.** In the same runs as [bug 139](bug-139-filter-during-a-quarantine.md), 7 seeds ended with a withdrawal still deferred. A route gives way to a path that is hidden from a client. That path is quarantined
as the barrier passes, and released before its shard has chosen again. The client keeps the old route until anything else changes in that family, which in a quiet table is never. It has not shown on real processes.

**Cause.** A quarantined path must not be read, so export cannot tell whether the client would be sent it. The withdrawal then waits for the next decision, and a release calls that off.
The fix of [bug 8](../upgrade/bug-08-release-before-the-sweep.md) covered only the rows of a pass.

**Fix.** The cursor notes such a withdrawal as withheld too, so a release has it looked for again.

**Test.** `a_deferred_withdrawal_that_waits_for_a_quarantined_path_goes_out_after_its_release`, in `rib/src/export/tests/bugs.rs`.

**Cost.** The next release costs such a peer what it costs one from which a route was withheld: it is sent again all that has changed since. No format changes.

**Wrong guesses.** None.

**A second reader** looked for endless resending, and found none. With bugs [158](../export/bug-158-displaced-in-mid-pass.md) and [159](bug-159-cached-pass-before-a-release.md) mended, the model of export passed 20,629 short and 4,512 long seeds.
In a quarter of them, every peer had to come to rest before the last quarantines were lifted or their paths replaced. That one release costs only one such pass was only read.
