# Bug 290: A node that has restarted cannot forget withdrawn prefixes for 36 s, and has a steadily churning feed closed

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md, P1: "If a node dies, crashes, pauses or restarts, no established session ends". P6: "However far behind a client is, no
other peer is closed for that". docs/configuration.md: "A withdrawn prefix is remembered for half a minute", and "Keep it under half, so that a survivor can take on a dead node's work".

**Trigger.** Three nodes, `budget_mib = 256`. One feed holds 10,000 routes and replaces 29,000 a second. The share for routes stands at a steady 48%. The leader is killed and restarted 1 s later.
No client is needed. `STALLED=1`: any node will do, if one client has stopped reading.

**Seen.** The restarted node's withdrawn prefixes rise from 0.9 to over 1.5 million, while the others stay at 1.09. Some 25 s after the restart the feed gets Cease 6/8 ("its routes went on growing
when n2 was short of memory"), and is held down for 300 s. 3 runs of 3, and 1 of 1 with `STALLED=1`. `CONTROL=1` (no restart) passes, with and without the stalled client. At 22,000 a second the node reached 67%, against 50% on the others, and the feed stayed.
It also happened by itself in a mixed run, with 72% of static routes, stalled clients and a churn of only some 4,000 prefixes a second.

**Cause** (read, and the counts of each node agree with it). crates/node/src/memory/tombstones.rs: `Past` lives only in the process. For 36 s after a start, `Past::ago(OLD_S)` is index 0, so `Tombstones::sweep` has `old = 0`
and begins no sweep. The node has copied 36 s of tombstones, and adds 36 s more. Only the horizon could drop them, but a new leader lets that stand for 33 s (cluster/src/leader/horizon.rs), and so does a stalled client.
`Payers::name_growing` then counts all of them as the feed's growth.

**Elsewhere** (read). The same `ago(OLD_S) = 0` goes to `table.crowds(..)`, so a restarted node counts tombstones that only laggards pin towards a crowded shard, and `Memory::pinned` is 0 there.

**How ordinary.** An ordinary fault (the leader's restart, so also a rolling upgrade). It needs a tight budget: the share's fill plus another half minute of withdrawals must come to about 80%.

**The fix.** Each node's report of its laggards has the Loc-RIB's newest change at each of the last 36 seconds. A tombstone is as old as any node says, which also covers a node that was paused or cut off.
A new process fills the seconds that it has not seen from those reports, so it holds up no other node's sweeps, and restarts in turn lose nothing.

**The test.** `a_node_that_has_just_started_has_the_age_of_tombstones_from_the_others`, and the case `restart_closes_churning_feed`, also with `STALLED=1`.

**The cost.** About 150 bytes more in a message that goes once a second (version 8 of the protocol).

**Wrong guesses.** To merge every report into a node's own past. Their seconds are out of step, so tombstones would age faster with each exchange.
