# Bug 323: SIGTERM takes a node away although `node drain` is refused for lack of memory, and a feed is closed

**Who found it.** A tester of the operator's tools.

**How it showed.** Four nodes with 256 MiB, 79% full. `node drain n3` is refused: "routes would take about 92% ... and peers would be closed". n3 gets SIGTERM, and then one feed adds 25,000 routes to the 561,000.
n3 exits within half a second. The feed gets Cease 6/8 ("its routes went on growing when n2 was short of memory"), and is held down.

**The cause.** Memory was checked by the API's handlers, which SIGTERM does not pass.

**The fix.** Nodes tell the log what each slot, each shard and the Loc-RIB take, whenever that is off by 1/128 of their room. [The forecast](../maintenance/bug-256-drain-to-deaf-doors.md) adds up all that each node would hold on the way, with a margin of 1/32. The API's check is gone.

**The test.** `a_node_stays_if_the_others_have_no_room_for_its_routes`, and the case `sigterm_skips_the_memory_check`. The first replaces the test of the API's own estimate.

**The cost.** Up to four small entries a second while tables grow. On nodes that full, a restart waits for a larger budget or a forced drain.

**What is left.** The figures are up to half a second old, and say nothing of routes that have yet to come. A node's shards share its bytes by a sample of their paths.

**Wrong guesses.** We first gave every shard the average size. A tester broke that with one heavy shard, and with a drained node (the cases `skewed_shards_pass_the_forecast` and `drained_node_thins_the_forecast`).
