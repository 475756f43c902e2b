# Bug 125: a path that End-of-RIB has ended is advertised again

**How it shows.** An ADD-PATH peer restarts gracefully, and sends its routes again under other path ids. Clients are sent the new paths. The peer then sends End-of-RIB, and at once withdraws the new ones.
Before their withdrawal, a client was sent the old path of 130 of 200 prefixes again, which is a step back (P4). With BoRR and EoRR it was all 200, and so it was after a restart at e0e26f4 (`dead_path_returns`).
No node need fail, and the table ends right. With a second between the marker and the withdrawal, nothing shows. `overlaps` first met it, under churn.

**Cause.** The marker only proposes a `Staleness`. `StaleRoutes::sweep` withdraws the dead routes once that has committed, shard by shard, and the parser goes on meanwhile. So later input reaches the shards first.

**Fix.** While dead routes wait for the walk, each route that is parsed, or fed again after a takeover, first has the dead paths to its own prefix withdrawn.

**Test.** `input_behind_a_marker_takes_the_dead_paths_to_its_prefixes_along`, both live and in a replay.

**Cost.** One more look-up for each route that is parsed meanwhile. The walk withdraws those paths again, which changes nothing.

**Wrong guess.** That the parser could wait until the walk is over. A withdraw barrier waits for the parser, so a peer with a thousand pairs of markers in its window could have held up everybody's withdrawals for as many walks.
