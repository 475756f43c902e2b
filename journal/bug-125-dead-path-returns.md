# Open: bug 125, a path that End-of-RIB has ended is advertised again

**How it shows.** An ADD-PATH peer restarts gracefully, and sends its routes again under other path ids. Clients are sent the new paths. The peer then sends End-of-RIB, and at once withdraws the new ones.
Before their withdrawal, a client was sent the old path of 130 of 200 prefixes again, which is a step back (P4). With BoRR and EoRR it was all 200, and so it was after a restart at e0e26f4 (`dead_path_returns`).
No node need fail, and the table ends right. With a second between the marker and the withdrawal, nothing shows. `overlaps` first met it, under churn.

**Cause.** The marker only proposes a `Staleness`. `StaleRoutes::sweep` withdraws the dead routes once that has committed, shard by shard, and the parser goes on meanwhile. So later input reaches the shards first.

**Fix.** None was tried. The parser could wait until the walk is over.
