# Bug 254: two paths of one peer swapped their ids

**Who found it.** A tester of the standards.

**How it showed.** A peer changed the MED of both its paths so that their order turned, and a client got each under the other's id (`path_loses_its_id`).

**The cause.** A path was known only by its source and attributes.

**The fix.** The shard also remembers the id under which the peer sent it. A decision does not hold that, so a new owner goes by the next hop until it has decided the route once.
Two paths with one next hop that both change while their shard moves can therefore still swap.

**The test.** `two_paths_of_one_peer_keep_their_ids_when_both_change`.

**The cost.** Eight bytes for each chosen path, in clusters that send several.
