# Bug 326: A node that keeps crashing is never damped

**Who found it.** A tester of the core.

**Promise.** docs/guarantees.md, P8: "A node that keeps failing is damped: it must be healthy for 0.3 s before it gets its work back, and twice as long after each further failure, up to 20 s." (G34). The sentence is under P8, so it can be read as being about partial faults only, but it says "node" and "failing", and pauses are damped.

**Trigger.** Three nodes. A follower is killed and started again six times, each time as soon as it has work again, as when it runs out of memory under `Restart=`.

**How it showed.** It has its shards back after 0.7 to 1.3 s every time, also after the sixth crash, so the cluster goes through a failover and a rebalancing every 2 s. 3 runs of 3. `CONTROL=1` (pauses instead of crashes): 1.7, 1.7, 1.7, 2.6, 5.3 and 10.3 s, 1 of 1. No session ended.

**The cause.** `State::admit` in crates/cluster/src/safety/state/mod.rs replaces the node's `NodeDetails` with the default for each new incarnation, and `failures` with it. Its comment ("How often its process has lately been demoted") suggests that this is meant, so that a repaired node returns at once. Then the document should say so.

**The fix.** A new process inherits its node's failures, unless the last one had asked to leave, or the node is drained. Testers found two things wrong with that alone.
A leader's crashes were never forgiven, as only it knew how long it had served: forgiveness now goes through the log (`Command::Forgive`), one failure for 30 s under one leader.
And crashes in turn left one copy while two healthy nodes waited: a new process is not damped while any session has only one.

**The test.** `a_node_that_keeps_crashing_is_damped` in `tests/faults/partial.rs`, `a_leaders_crashes_are_forgiven_like_any_others` beside it, a row of the detector's table, and the cases `crash_loop_is_not_damped`, `leaders_crashes_are_never_forgiven` and `damping_leaves_one_copy`.

**The cost.** A node that has crashed once gets its work back 0.3 s later. What `Admit` does to the state has changed, in version 8 of the protocol.
