# Bug 1000: `--if-revision` was no exact compare-and-swap

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** A rollback that named an unconfirmed revision undid the change after another account had confirmed it. `apply` of the running text took any revision.

**The cause.** A revision that the operator named was treated like one from a note, for which a confirmation or an undone change is no change.

**The fix.** `if_revision` alone must be in force, also for an unchanged text, and so must the revision of a dry run. For its other notes the command sends
`if_version` too, which keeps the lenient meaning.

**The test.** `a_named_revision_must_be_the_one_in_force`, and the case `if_revision_is_not_exact`.

**The cost.** A script must name the confirmation's revision after a confirmation. The command of 0.2.0 needs a `diff` there, if it asks a later node.

**Wrong guesses.** A new field or query parameter: nodes of 0.2.0 refuse both.
