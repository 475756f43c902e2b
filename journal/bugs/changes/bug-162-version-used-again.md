# Bug 162: a version's number was used again, and `apply` overwrote a change that it had not seen

**How it showed.** By reading, and then on the bench of whole nodes. A rollback that the full disk could not save was version 3. A loss of power undid it, and somebody else's change became version 3.
An `apply` that had seen only the rollback then overwrote that change, against promise O13.

**Cause.** The note beside a file had only the number, and numbers go on from what the disks have.

**Fix.** An outcome also says when its version was made (`time_s`), the note keeps that, and a proposal brings it back (`if_time_s`). If the history has another time for that number, all of it counts as unseen.
A digest of the text would either miss a changed password or let it be guessed.

**Test.** `a_version_whose_number_was_used_again_has_not_been_seen` in `stratus/src/api/tests.rs`. The command's note was tried by hand on real processes, with its time altered.

**Cost.** One more field in each direction of the JSON, and a second number in the note. A note without it, and `--if-version N`, still go by the number alone. So would two versions that a clock, set back, dates to the same second.

**A second reader** found that the command sent `if_time_s` even when it was null. A node refuses a field that it does not know, so the new program's `diff`, `apply` and `rollback` would all fail against nodes not yet upgraded.
It is now left out, and `a_proposal_without_a_time_can_be_read_by_an_earlier_release` fails without that; no earlier program was run.
No `apply` was wrongly refused in `a_version_stays_seen_across_a_confirmation_a_new_leader_and_a_restart_of_all`, which also goes through other nodes. The reading and writing of the note still have no test of their own.

A third reader only read the omission, and ran nothing: a missing field is read as none, but a note with a time from an upgraded node is still refused, with an error, by one that is not; `--if-version N` sends no time.
