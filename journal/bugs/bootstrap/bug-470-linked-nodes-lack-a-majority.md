# Bug 470: two linked nodes of three each said that they lacked a majority

**How it showed.** After a loss of power two nodes of three ran and heard each other. Every command said that the node was not in touch with a majority, so the operator looked for a fault in the network.

**The cause.** One sentence stood for every reason to be in no cluster. A bootstrap takes three of three, and nothing said so but the log.

**The fix.** `bootstrap::check` returns what is lacking, and `member/waiting.rs` words that, with the nodes' names and the command that helps. The log, the API and systemd all show it.

**The test.** `two_linked_nodes_of_three_say_whom_they_wait_for_and_what_helps`, and `waits_with` in `faults/identity.rs`.
