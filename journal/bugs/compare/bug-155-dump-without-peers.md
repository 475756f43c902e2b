# Bug 155: an MRT dump lacked the peers of a node that did not answer

**How it showed.** A dump began as a node died, and was read three seconds later. It succeeded, but its index lacked that node's peer, whose routes so counted as those of 0.0.0.0 in AS 0.

**Cause.** The index of peers was made from whichever nodes answered. A dump that is read at once mostly fails anyway, at a shard of the dead node.

**Fix.** It is made as the list for `diff` is, from a full account of every slot. If there is none within a second, the dump is refused with 503.

**Test.** `a_dump_that_begins_as_a_node_dies_names_the_peer_of_each_route` in `stratus/src/api/tests/showing.rs`.

**Cost.** No dump begins while a node in service is silent, or a takeover is under way.

**A second reader** saw a dump refused on real processes while all copies of a session were cut off, and made once they had been given up. On the bench, dumps begin with one node, and after a drain or a death. Only read: a silent node that owns no slot delays a dump by a second, and does not prevent it.
