# Bug 353: a removed node with its first file served beside the cluster that called it

**Who found it.** A tester of the operator's tools.

**How it showed.** A cluster had begun as one node, which was later removed. That machine booted with an empty disk, and its port came up 4 s late. It served the cluster's address for as long as it ran.

**The cause.** A cluster of one ended only on a hello, and members send none to a removed node. What they told it counted only before a founding.

**The fix.** It also ends, and founds nothing, while any node tells it that it serves.

**The test** is `so_does_one_that_was_once_alone_and_has_begun_to_serve`, and the case `called_lone_node_serves_on`.

**The cost.** A removed machine cannot run a cluster of its own under its old name, address and authority.
