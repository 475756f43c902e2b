# Bug 143: a release in the middle of a pass let a needed tombstone be swept

**How it showed.** By reading, and then in a unit test. A client keeps its old route while the new path is in quarantine, and its policy would have hidden that path. The prefix is withdrawn, and the path is released
while a pass is under way. The client stalls at the end of that pass, and tombstones are [swept](../memory/bug-22-stalled-client-closes-source.md). When it reads on, it is not refused, and keeps the route for good.

**Cause.** After the release, the pass believes the history, which says that the client holds nothing. The pass that [follows a release](../upgrade/bug-08-release-before-the-sweep.md) would put that right, but needs the tombstone.
Since [bug 133](../export/bug-133-deferred-across-a-gap.md) a cursor keeps the end of an earlier pass only if something was outstanding when the next one began.

**Fix.** A cursor that follows a release keeps the spans that it holds at that moment, until what was withheld has been sent.

**Test.** `a_release_in_the_middle_of_a_pass_keeps_the_tombstones_of_what_was_withheld`, in `rib/src/export/tests/bugs.rs`.

**Cost.** Such a client pins tombstones for one pass longer. No format changes.

**Wrong guess.** That the model which found [bug 139](bug-139-filter-during-a-quarantine.md) would find this too. It passed 3,000 seeds with the bug in place.

**A second reader** ran the model on this fix, with nodes whose quarantine is now and then ahead of the log, and 1,577 long seeds passed. A unit test then lost the same tombstone in another way,
which is [bug 159](bug-159-cached-pass-before-a-release.md). That the spans which are kept cover the rest of the pass was only read.
