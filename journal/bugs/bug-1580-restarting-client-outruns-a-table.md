# Bug 1580: a restarting client outran a table beside another source

**Who found it.** A tester of clients and connectors. [Bug 1510](bug-1510-excused-client-outruns-the-table.md) had left it.

**How it showed.** The client got End-of-RIB with 28,000 to 42,000 of 200,000 routes, while a second source was still awaited.

**The cause.** A restarting peer does not wait long for a source that sends no End-of-RIB (bug 1347), but the votes do. So it was let go without a vote, as soon as the other's End-of-RIB was parsed.

**The fix.** No peer goes before a vote has covered every table that has ended. A vote that such a peer needs waits for no source.
If that is the second vote, the partial restart ends, and the other peers wait on in the next, as they do when two outages share one.

**The test.** `a_restarting_peer_waits_for_a_vote_on_each_table_that_has_ended_but_not_for_a_growing_one`, and the case `restarting_client_outruns_a_table_beside_another_source`.

**The cost.** Such a peer waits for one or two votes more.
