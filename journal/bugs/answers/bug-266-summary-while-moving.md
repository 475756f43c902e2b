# Bug 266: While sessions move, `show summary --json` leaves established peers out, or miscounts them, with empty `silent_nodes`

**Who found it.** A tester of the commands and the API.

**How it showed.** During drains, `show summary --json` listed 19 to 29 of 30 peers, or counted up to 39, with empty `silent_nodes`. `paths` was up to 3% off (`summary_while_moving`).

**The cause.** The JSON dropped the `silent_nodes` of the second of its two requests. And the sums took any node's word, although nodes take up a map at different moments, so that two may claim a slot or a shard.

**The fix.** Each node says of which slots and shards its figures are the whole. One whose share is not exactly what the proved map gives it is named in `silent_nodes`. The list of peers and `explain` take a slot only from its
owner in that map. The JSON has the names of both answers.

**The test.** `a_summary_says_so_if_a_node_counts_by_an_old_map` and `a_summary_is_incomplete_if_its_list_of_peers_is`.

**The cost.** A summary now also calls itself incomplete while shards move, or are read again for a new import policy.
