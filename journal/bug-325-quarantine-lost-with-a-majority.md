# Bug 325: The quarantine is lost when two nodes of three restart, although the third runs on

**Who found it.** A tester of the operator's tools, and one of the core.

**How it showed.** A route is quarantined. n1 and n2 crash and start again together.
n0, which never restarted, says "Nothing is quarantined".

**The cause.** The quarantine is part of a generation's map, and each began with an empty one.

**The fix.** A process that outlives its generation adds its quarantine to the next. A release gives the record a new stamp, and a node that has missed one brings nothing, so no saved release is undone.

**The test.** `the_quarantine_outlasts_a_generation_if_one_node_does`, `a_node_that_has_missed_a_release_does_not_undo_it`, and the case `quarantine_lost_with_a_majority`.

**The cost.** A save for each release, which nothing waits for.

**What is left.** It is still lost if the only survivors were cut off and have missed a change or a release. The runbook now says so.
A release that no disk has saved is undone if all who knew of it restart, and a node that was cut off runs on (the case `unsaved_release_is_undone`, expected to fail). It must then be given again.
