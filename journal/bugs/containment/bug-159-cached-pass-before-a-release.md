# Bug 159: a cached pass was served before a release was followed, and left a stale route

**How it showed.** A second reader of [bug 143](bug-143-release-in-mid-pass.md) tried it in a unit test. A client keeps its old route while the new path is in quarantine, and its policy would have hidden that path. The path is released,
the prefix is withdrawn, and that pass is encoded for another client. The first pulls while some other finding of its node waits for the log, and then tombstones are swept. It keeps the route for good. It has not shown on real processes.

**Cause.** A cursor follows a release only while its node's quarantine is the log's. Nothing is encoded meanwhile, but cached parcels were still served. This one believed the history and withdrew nothing, and the cursor moved past the tombstone.

**Fix.** A cursor that has missed a release is served nothing until it can follow that.

**Test.** `a_release_is_followed_before_a_cached_pass_while_another_finding_waits_for_the_log`, in `rib/src/export/tests/bugs.rs`.

**Cost.** Such a client waits for the finding to be committed, as all do whose parcel is not cached. No format changes.

**Wrong guess.** That the late pass would always miss the tombstone. Without the sweep, the test passed with the bug in place.

**A second reader** looked for a wait without end, and found none. This was by reading alone: a node repeats its report every second until its map shows it, the log refuses no report, and a client that waits is tried again by a timer.
So the wait lasts while the node can commit nothing, or while the report queues behind a change of the same node that waits for disks, which has a time limit. No test loses such a report on purpose.
With this fix undone, 7 of 6,000 seeds of the model in `rib/src/export/tests/model/quarantine.rs` end with a stale route. Four of them are in its usual run: 316, 1252, 2390 and 2930.
