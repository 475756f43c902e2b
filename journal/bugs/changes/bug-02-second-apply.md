# Bug 2: `apply` reported success for a file that would not last

**How it showed.** Repeated after "in force, but not saved", `apply` succeeded, and a loss of power undid the file. Repeated during
`--confirm-within`, it succeeded and was rolled back (`second_apply_reports_success`).

**Cause.** A text equal to the one in force was answered before any check. So were `peer disable` and `peer enable` that changed nothing.

**Fix.** Such a change is refused while a confirmation is awaited. Otherwise it has the disks save the configuration again, and succeeds once a
majority has, if the version is still the same. `diff` asks no disk.

**Test.** `an_apply_that_changes_nothing_succeeds_only_if_its_file_will_last` in `stratus/src/api/tests.rs`.

**Cost.** A change that changes nothing writes the configuration once on each node, and fails if most disks are full.

**A second reader** added that test and saw it fail without the fix, and found no other command that succeeds without asking the disks.

**A second reader** moved that test to whole nodes, and ran [the stories](bug-01-lost-configuration.md), in which `apply` and `peer disable` meet changes on trial and full disks. No success was undone.
