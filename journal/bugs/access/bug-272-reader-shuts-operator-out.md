# Bug 272: A reader of one node's API can make the operator's commands fail on other nodes

**Who found it.** A tester of the commands and the API.

**How it showed.** A reader kept asking one node for an earlier version of a 5 MB configuration. `dump mrt` then failed on another node (`reader_shuts_operator_out`).

**The cause.** Each request parsed that version, to find its passwords, on the one thread that also answers the other nodes, and outside the memory budget.

**The fix.** A reader needs no room at all. Passwords are found by their tokens, and the answer is made 8 KiB at a time, as it is taken, from the text that the node keeps anyway (`api/configuration/show.rs`).
That replaces the turns of readers, their check of the budget, and the list of where the passwords stand.

**The test.** `a_reader_of_any_version_holds_one_small_piece_and_no_configuration`, `a_password_is_hidden_however_it_is_written_and_wherever_a_part_ends`, and the cases `reader_shuts_operator_out` and `reader_and_change_pass_the_budget`.
The first takes the place of a test of the turns, which are gone.

**The cost.** The answer has no length in its header, and breaks off if its version leaves the history meanwhile. Line ends are now shown as they were written.

**Wrong guesses.** To parse on another thread, for one reader at a time, if a change of that length would fit. A change could use the same room, and finished answers were not counted: 16 readers and a change took a node to 280 of 256 MiB.

**A tester broke it.** Showing the text by its tokens gave a password away if a line ended between it and its key, as one may within braces (the case `wrapped_password_is_shown`).
A line's end now counts as a space there. `a_password_is_hidden_however_it_is_written_…` has those forms, and failed without that.
