# Bug 125: a path that End-of-RIB has ended is advertised again

**How it shows.** An ADD-PATH peer restarts gracefully, and sends its routes again under other path ids. Clients are sent the new paths. The peer then sends End-of-RIB, and at once withdraws the new ones.
Before their withdrawal, a client was sent the old path of 130 of 200 prefixes again, which is a step back (P4). With BoRR and EoRR it was all 200, and so it was after a restart at e0e26f4 (`dead_path_returns`).
No node need fail, and the table ends right. With a second between the marker and the withdrawal, nothing shows. `overlaps` first met it, under churn.

**Cause.** The marker only proposes a `Staleness`. `StaleRoutes::sweep` withdraws the dead routes once that has committed, shard by shard, and the parser goes on meanwhile. So later input reaches the shards first.

**Fix.** While dead routes wait for the walk, each route that is parsed, or fed again after a takeover, first has the dead paths to its own prefix withdrawn.

**Test.** `input_behind_a_marker_takes_the_dead_paths_to_its_prefixes_along`, both live and in a replay.

**Cost.** One more look-up for each route that is parsed meanwhile. The walk withdraws those paths again, which changes nothing.

**Wrong guess.** That the parser could wait until the walk is over. A withdraw barrier waits for the parser, so a peer with a thousand pairs of markers in its window could have held up everybody's withdrawals for as many walks.

**A second reader** reran both cases, and found two holes with unit tests.

1. A shard that moves in the same takeover reads the slot at once, before the replayed marker has committed. It was given the dead path, and not the one that was withdrawn behind the marker.
   Reads now leave out what a proposed marker has ended, as the refeed does (`a_read_brings_no_path_that_a_replayed_marker_has_ended`).
2. A prefix with no dead path had all its paths looked at again for each name. With 1,000 paths, one UPDATE of 400 names cost 400,000 look-ups, and the watchdog was told of no progress.
   Now they are looked at once (`input_behind_a_marker_has_the_paths_to_a_prefix_looked_at_once`). Three tries on real processes had ended no session by it.

A dead path that is announced again unchanged is not lost: its new epoch makes it a change.

**A third reader** saw the tests of both holes fail without their fixes, and otherwise only read. A read withholds no live route: a marker is committed input, which any successor parses again,
and a route that is announced after it has a newer epoch. Only stale routes whose time has just run out can go a moment before that has committed.
