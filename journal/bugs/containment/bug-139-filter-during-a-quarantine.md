# Bug 139: a route outlived a filter that was applied during its quarantine

**How it showed.** The model of export was given quarantines that come and go, and 3 of 4,300 seeds ended with a stale route. A client holds a prefix whose best path has just been quarantined. Before the shard
has chosen again, the export policy changes so as to reject that prefix. The client keeps it for good, even after everybody has withdrawn it. It has not shown on real processes.

**Cause.** Export [leaves out](../upgrade/bug-08-release-before-the-sweep.md) a row with a quarantined path, and counts on the next decision to put that right. But by then the cursor names the new policy. A pass that cannot recall
what a peer holds takes it to hold nothing of a prefix that its policy never sends, and so withdrew nothing.

**Fix.** A row is not left out if its group can be sent no path to that prefix. The quarantined path is not read for that, and the peer gets its withdrawal with the change of policy.

**Test.** `a_filter_that_is_applied_while_a_route_is_in_quarantine_takes_that_route_away`, in `rib/src/export/tests/bugs.rs`.

**Cost.** None.

**Wrong guesses.** None.

**A second reader** planted a panic in the quarantined path, and the new filter withdrew the route without meeting it (`such_a_filter_does_not_have_the_quarantined_path_read_again`). That the same holds with ADD-PATH was only read.
A throwaway model quarantined routes while import rules and prefix filters changed: 696 seeds passed before the next two fixes and 3,054 after them, judged by what the client holds at the end.
The same screen had another hole, [bug 158](../export/bug-158-displaced-in-mid-pass.md). 800 seeds of the simulator passed, half of them after those fixes, but it plants no bug that would bring a quarantine.
