# Bug 439: sessions end while a drained node is the only one that reaches the peers

**Who found it.** A tester of faults.

**How it showed.** One of three nodes was drained, and the cable from the other two to the router was cut. All 16 sessions ended (P8). `show cluster` said that they had moved, and that the cluster could take one more failure.

**The cause.** The detector counts a drained node as the better one, but the layout gives it work only if no other node is in service. `show cluster` took the remedy from the fault, and not from what could move.

**The fix.** A drained node that still runs is the last resort (`State::last_resorts`). While a proven fault has cost every working node its ingress or its sessions, and spares the drained one, that counts as undrained.
So the layout, the forecasts and SIGTERM need no case of their own. It drains again as soon as another node has its role back. `show cluster` says `Last resort`.

- A silent peer brings no drained node back, as any peer can fall silent.
- Its vote is not counted on for another departure, as the operator has been told that it can be stopped.
- A forced drain holds, or nothing would let the last sound node go. That is not saved, so after a restart of the whole cluster it counts as unforced.

While a drained node that is not brought back reaches some peers better than all that take work, no failure counts as harmless, and its removal or a second drain is refused (`State::last_path`).

**The tests.** `a_drained_node_works_while_no_other_reaches_the_peers_…`, `a_drained_node_that_alone_reaches_the_peers_…`, and the case `drained_node_is_the_only_way`, also with `shown`.

**The cost.** One more flag in the replicated state. The node takes its work back whether or not it has the memory for all of it.

**Wrong guesses.** At first only the answers were put right, since all releases that link must compute the layout alike. To give the node only the ingress would have needed a second kind of draining in every forecast.
