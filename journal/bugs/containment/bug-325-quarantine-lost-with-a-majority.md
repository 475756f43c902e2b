# Bug 325: The quarantine is lost when two nodes of three restart, although the third runs on

**Who found it.** A tester of the operator's tools, and one of the core.

**How it showed.** A route is quarantined. n1 and n2 crash and start again together.
n0, which never restarted, says "Nothing is quarantined".

**The cause.** The quarantine is part of a generation's map, and each began with an empty one.

**The fix.** A process that outlives its generation adds its quarantine to the next. The saved record lists the last release of up to 256 peers, and the log leaves out the cases whose release that process has missed.
`peer release` succeeds only once most disks have it. With full disks the peer is released all the same, and the command fails and says so.

**The test.** `the_quarantine_outlasts_a_generation_if_one_node_does`, `a_node_that_has_missed_a_release_does_not_undo_it`, `and_still_brings_the_cases_that_nobody_has_released`,
`a_release_that_most_disks_lack_is_in_force_but_no_success`, and the cases `quarantine_lost_with_a_majority` and `unsaved_release_is_undone`.
The last demanded a success with full disks, which nothing can keep: the survivor cannot tell that from no release. It now demands a failure that says why, and then [a success that holds](../../changed-tests.md#four-tests-that-a-second-reader-judged-weaker).

**The cost.** A release waits for a save. Protocol 9. A record that has releases is longer, so an earlier release reads it, and keeps a copy before it saves its own.

**Wrong guesses.** Our first fix had a node that had missed any edit bring nothing, and did not wait for the disks. So it lost the quarantine after a cut, and could undo a release that had been reported as done.
