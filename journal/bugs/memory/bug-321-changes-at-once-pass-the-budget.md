# Bug 321: commands side by side took a node past its budget, if the configuration was long

**Who found it.** A tester of the operator's tools.

**How it showed.** With a configuration of 5 MB, thirty `peer disable` at once took a node to 329 MiB of its 256. All but one were then refused for the conflict.

**The cause.** The room was checked for one change, and each request compiled its own before it waited for its turn.

**The fix.** A command takes its turn first, and only then looks at the configuration, so all thirty succeed. Long requests are read one at a time. And a node holds only one large configuration for the log, whichever nodes the commands came through.

**The test** is `commands_side_by_side_take_turns_and_each_builds_on_the_last`, with `a_node_holds_one_large_change_for_the_log_at_a_time` and the case `changes_at_once_pass_the_budget`.

**The cost.** `diff` waits for a change through the same node. Of two large changes through different nodes both may be refused, and a large one that fails bars any other for 10 s.
