# Bug 1580: a restarting client outran a table beside another source

**Who found it.** A tester of clients and connectors. [Bug 1510](bug-1510-excused-client-outruns-the-table.md) had left it.

**How it showed.** The client got End-of-RIB with 28,000 to 42,000 of 200,000 routes, while a second source was still awaited.

**The cause.** A restarting peer does not wait long for a source that sends no End-of-RIB (bug 1347), but the votes do. So it was let go without a vote, as soon as the other's End-of-RIB was parsed.

**The attempt.** In [the patch](../../../experiments/vote-for-restarting-peers.patch), no peer goes before a vote has covered every table that has ended, and a vote that such a peer needs waits for no source. The case passed with it.
It caused [bug 1681](bug-1681-rejoined-node-holds-a-restarting-client.md), which the patch also fixes, and [bug 1682](bug-1682-early-vote-drops-a-restarting-sources-routes.md), which loses routes for longer than this one's second or two. So it was undone.

**Wrong guess.** That the first vote can be spent early. A restart has only one, and a later restarting peer needs it. An early vote must be repeatable, and leave the stage as it is.

**The fix.** No new vote. A released End-of-RIB waits for the routes that shards had postponed by then, and a table counts as arriving for a second after its end, by when the log says what is postponed.
The first alone failed in two runs of two.

**What is left.** A failover in that second can outlast it.

**The test.** `a_restarting_peer_waits_for_the_end_of_a_table_to_be_decided_beside_another_source`, and the case `restarting_client_outruns_a_table_beside_another_source`.
