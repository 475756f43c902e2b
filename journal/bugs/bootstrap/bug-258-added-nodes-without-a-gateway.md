# Bug 258: `node add` says "No session is reset", and sessions then time out on nodes that have no gateway for them

**Who found it.** A tester of the commands and the API.

**How it showed.** `link` steering, peers on both IP versions. Three nodes are added in turn with `node add NAME ADDRESS --gateway 198.18.0.254`, which replaces both gateways of `[steering]`, so they have none for IPv6.
The same shows when gateways are given per node, and the new entries have none (one run: 12 of 64 sessions).
Each command says "No session is reset." The new nodes count as fit, and get slots. Sessions whose three copies are all on them get no byte more: 6 of 64 ended by the peer's hold timer. In the other variant 4 of 20 new peers could not connect.

**The cause.** The check of gateways was content with any one node, and compared only those that were there before.

**The fix.** A change is refused if it leaves a node without a gateway that others have and some peers need, unless that node lacked it before. A rollback is not.

**The test.** `a_node_that_would_lack_a_gateway_is_refused`, and the case `added_nodes_without_a_gateway`.

**The cost.** The first gateway of an IP version must be given to all nodes in one change.
