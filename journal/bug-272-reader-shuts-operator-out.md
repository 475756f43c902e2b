# Bug 272: A reader of one node's API can make the operator's commands fail on other nodes

**Who found it.** A tester of the commands and the API.

**How it showed.** A reader kept asking one node for an earlier version of a 5 MB configuration. `dump mrt` then failed on another node (`reader_shuts_operator_out`).

**The cause.** Each request parsed that version on the one thread that also answers the other nodes, and outside the memory budget.

**The fix.** It is parsed on another thread, for one request at a time, and only if a change of that length would fit the budget.

**What is left.** A change can use the same room at the same time, and the finished answers are not counted. With a configuration near the limit, 16 readers and a change took a node to 280 of 256 MiB (`reader_and_change_pass_the_budget`).

**The test.** `earlier_versions_are_parsed_for_one_reader_at_a_time_while_others_are_answered` shows the turns. Only the case shows the thread.

**The cost.** `config show VERSION` waits for the readers before it, 16 at most, and is refused if the nodes have no room to parse it.
