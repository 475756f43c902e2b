# Bug 1009: a node's own address was accepted as an ingress address

**Who found it.** A tester of disks and deployment.

**How it showed.** `doors` that listed the nodes' own addresses passed `config check` and `apply`. The nodes answered ARP for each other, and a healthy one was taken out.

**The cause.** Ingress addresses were compared only with service addresses and the gateways of `[steering]`.

**The fix.** A new text is refused if one is any node's `address`, `second_address`, `api` or gateway. A saved text still starts.

**The test.** `an_ingress_address_is_no_nodes_own`, and the case `ingress_address_of_a_node_is_accepted`.

**The cost.** None.
