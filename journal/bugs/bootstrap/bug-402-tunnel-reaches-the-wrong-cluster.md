# Bug 402: a command went to the local node, and not to the one that `--api` named

**Who found it.** A tester of the operator's tools.

**How it showed.** Through a forwarded port, `show cluster` answered from another machine's cluster, while `peer disable` and `cluster stop` acted on the local one. `STRATUS_SOCKET` had the same effect on any `--api`.

**The cause.** The command asked the port for a path, and opened that on its own machine. And a socket always won over an address.

**The fix.** `/v1/socket` also gives a number that the process drew at its start, which must be the same on both ways. An option outranks a variable, and if both are named alike they are compared too.

**The test** is `no_change_goes_to_the_socket_of_another_node_than_was_named`, and the case `tunnel_reaches_the_wrong_cluster`.

**The cost.** One more local request for each change, and a field in that answer. Two nodes of earlier releases cannot be told apart.
