# Bug 355: a draft that was refused as too long took a restarting node past its budget

**Who found it.** A tester of the operator's tools.

**How it showed.** A file of 25 MiB lay in one node's place. At its restart it took 359 MiB of 256.

**The cause.** A node with a saved configuration compiled its whole file, and checked no room.

**The fix.** It reads the file only as far as the saved budget has room, and otherwise takes its entry from the saved configuration.

**The test** is `a_draft_that_is_too_long_for_the_saved_budget_is_not_read`, and the case `long_draft_passes_the_budget`.

**The cost.** A start reads the saved text once more. A cluster of one still reads all of its file.

**Wrong guesses.** A list that the file names was at first still read whole (`named_list_passes_the_budget`). Its length is now checked first.
