# Bug 292: One stalled client has an honest feed closed and held down, and keeps its own session (bug 22 by another way)

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md, P6: "However far behind a client is, no other peer is closed for that ... If the routes that it still holds no longer fit the budget, it is the one that goes".
P3: "Withdrawn prefixes are remembered for it meanwhile, and no other peer is closed for that". docs/configuration.md says the same.

**Trigger.** Three nodes, `budget_mib = 256`, no fault. A client stops reading. A feed withdraws 500,000 prefixes, which stay remembered for it (33% of the share). 45 s later another feed loads 360,000 other prefixes, the only routes in the cluster.

**Seen.** The new feed gets Cease 6/8 ("its routes went on growing when n2 was short of memory") and is held down for 300 s. The stalled client stays established. 4 runs of 4 (in one of them the client was closed too).
It is a race with a timer of one second on each node. So the script first restarts two idle nodes, to put those timers out of step. Without that it was 3 runs of 6; in the others the client was given up in time. `CONTROL=1` (the client reads): the feed loads and stays.

**Cause** (read; the log agrees). `Memory::count` (crates/node/src/memory/mod.rs) takes only a sixteenth of the share off `used_bytes` for pinned tombstones. The rest lessens `free_bytes` in `Payers::name_growing`, which runs at every few MB (`Memory::is_due`), and closes at once.
The rule that should make room first, `Tombstones::give_up`, runs once a second (`Tombstones::review`), and then needs a sweep and a packing. The feed had filled the rest by then.

**Elsewhere** (read). Pinned tombstones also stay in their announcer's own charge (`charges`, `Account::weight`), so they count as its growth.

**How ordinary.** Plain use with a stalled client, on a tight budget. The window is one second, so the feed must be able to add about a quarter of the share in that time.

**The fix.** A tombstone that a sweep keeps is marked, and leaves both its announcer's charge and the census that judges growth, also on a node that has just copied it. Nor does it close a range (`dead_client_shuts_a_range`). So only giving clients up can make that room.
A sweep begins whenever routes have taken another 32nd of the share, is judged at the tick after its end, and the next follows at once if somebody was given up.
Clients that are behind and not slow used to be paid for by growing peers. They are now given up when the share is full. Sessions' output no longer counts against clients that are behind.

**The test.** `what_is_kept_for_a_client_counts_neither_as_used_nor_against_its_announcer`, `a_stalled_client_is_given_up_as_fast_as_a_feed_takes_the_room` and the test after it, and the case `stalled_client_closes_loading_feed`.

**The cost.** Up to 32 more sweeps while the share fills. For the three ticks that giving up takes, routes may pass their share by what is kept.

**Wrong guesses.** To excuse only what slow readers pin. A client that reads on is no longer slow, and the announcer's charge would jump by a whole table.
