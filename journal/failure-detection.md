# One failure detector, and more than one remedy

## The problem

The first detector had gained a rule and a constant for each bad run, and had one remedy: out of service, with all copies gone. It trusted
the leader's own view. Two faults showed that the remedy could be the outage.

- The leader of three lost its large packets. It took both healthy nodes out, and every session ended.
- The peers' switch rebooted for 30 s. Six of seven nodes were taken out, and 40 of 251 sessions were given up although their copies were alive.

## The decision

One pure function, `verdict(evidence, timing)` in `cluster/src/speed/detector`, with a table of tests. The leader's `monitor` turns reports into
ages, and decides nothing. [The guarantees](../docs/guarantees.md#p8-a-fault-in-part-ends-no-session) list the remedies, and [detection-time](detection-time.md) has the timing.

**The remedy follows from the fault.** A node has a role: full, no doors, no sessions, or out of service. One that cannot reach the peers changes
places with a standby in a single entry, and no copy is lost. A path to the peers counts as faulty only beside a better one, in each IP version.

**Other nodes confirm a death.** Every node greets every other twice in the dead interval, and reports whom it misses. A node that is silent to the
leader, but that most others hear, is alive, and the fault is the link's. Indirect probes, as in SWIM, would cost less at rest. But they add a mode and a
round trip, and watch no link between two followers. With hellos the confirmation is there by the time that it is needed.

**The end with the most faulty links is to blame,** and links that have just recovered break ties. If that is the leader, it steps down. To measure both
choices, we had the leader lose some of its packets for 10 s, each loss costing TCP's full timeout. These are the runs of 100, on three and on five nodes,
in which a healthy node was taken out:

| loss | the leader's word alone | confirmed deaths | **and recent links** |
| --- | --- | --- | --- |
| 2% | 83, 92 | 6, 6 | 1, 0 |
| 5% | 54, 64 | 6, 1 | 4, 0 |
| 20% | 8, 2 | 0, 0 | 0, 0 |
| 40%, for 5 s | 0, 0 | 0, 0 | 0, 0 |

In the runs that were left, one link stalled before any other had, which looks just like a cut. [Heartbeats over UDP](heartbeats-over-udp.md) ended those. The price of confirming is that a real cut between the leader
and one node takes 0.36 s to act on, where it took 0.16.

A leader that received no large packet once took both others out, one link at a time, 2.05 s apart. Complaints are forgotten after 2 s,
so a link now counts against its other end for as long as a node is out for it. That cause is inferred: the run could not be had again, with or without the change.

**Load is not a fault.** With Kestrel's sixteen nodes held to three cores, three were once taken out for lag, one after the other, and each time the rest got more to do.
So while two workers are behind at once, one that still advances stays. Sick nodes go one at a time,
[unless their links are proven faulty](bugs/health/bug-31-sick-zone.md), and not at all if they are most.

**A node returns once it is measured healthy.** With damping alone, a node that lost its large packets came back and was taken out three times in 12 s, since its
small packets passed. Its links are now probed at full size while it is out. The count of its failures is in the log, so a change of leader does not reset it.

## Suspicion before the verdict

`settled` was once a function of the map alone. Every node said it while the leader was about to act on a fault that had just been repaired, and two deaths after that
were really three. Now each heartbeat says whether the leader trusts all nodes, and without that no node says `settled`.

Suspicion begins at one missed heartbeat, and is not stretched under load: a cut of 52 ms once cost a tenure long after its repair, because TCP had yet to retransmit.
An election does not end it either, as each node must be heard again in the new term. The simulator fails any run in which a node is taken out between `settled`
and the next fault ([its one exception](simulator.md#what-settled-can-promise)).

## What is missing

- If an old owner's last ACK was lost, a Linux peer restarts its timer at the backed-off value. An outage can so cost a sending peer twice its length.

## When a cluster says that it is settled

The manual states only the outcomes. These are the rules behind them, as of ff4447b3.

`stratus show cluster` says how many more failures the cluster can take, and says `degraded` while a node or a copy is missing. A node that is
[suspended](../docs/runbook.md#a-node-is-suspended) or out of service counts as dead, however briefly it failed. The number can be relied on whenever the JSON says `settled`: no node says so while the
leader suspects any or a connection between two is missing, so a fault that is over by then costs nothing more. Suspicion begins within 60 ms of a missed heartbeat or hello. A link
between two followers carries a hello every 80 ms, and no node can know of a more recent fault.

## The rules in full, at ff4447b3

- A slot's new owner gives its journal's tail to the other standby, resumes each TCP connection from the
  committed offsets, and prompts peers that have backed off. It parses the input that the shards had not
  confirmed, and feeds them the present state of those prefixes, all of a peer's paths to one prefix in one step. Export goes on from the journalled views.
- A shard's standby has been fed all along. It waits only for each slot's report that it has had all that the last owner had (I7), compares its paths with its Loc-RIB, and
  proposes only what differs. Routes that have just changed go first, and wait for no walk of the table. With quiet input, clients get nothing at all. A node that lacks the paths reads the shard from every slot first (`deciding/decider/holdings.rs`).
- If a slot has lost all its copies, the map says whether it had routes (`node/sessions/slot/declaration.rs`). Only then do
  shards and withdrawals wait for it.
- A little later the leader names joiners, and owners copy their slots to them in the background. A shard's joiner reads it in the background too,
  also before a planned move, which then only makes it change places with the owner. Either copy has only a small window on its way (`node/copying.rs`).

A node that only fails in part gets the least remedy that helps (I15). [One function](../crates/cluster/src/health/mod.rs) decides
which, and [the guarantees](../docs/guarantees.md#p8-a-fault-in-part-ends-no-session) list them.

A node that was only paused wakes up to find that nothing it proposes commits. What it still sends until
its lease runs out was committed before, so it is the same as what its successor sends.

A restarted process is a new incarnation. It joins as a learner, copies the Loc-RIB from the
others, and only then takes its predecessor's vote. If a change of the configuration is under way, it waits for the end
of that too, because it never saw the old export rules. Routes live only as long as their sessions, so the
only things on disk are the configuration, with the list of drained nodes, and the addresses of the peers that have routes.
