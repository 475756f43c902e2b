# Upgrading in service

## The problem

Non-stop routing is bought for upgrades, yet each of our last five protocols needed every session to end. The protocol between nodes has 189 types, and one commit in nine changed it.
Fourteen of those 54 changed journal records, twelve the export's state, two timers or stale marks, and none the TCP handshake or the OPEN. What a peer can see is far more stable than how we keep it.

## Options

| option | why not, or why |
| --- | --- |
| A cluster version, as in etcd, CockroachDB and Kafka | About 1,000 lines. But tags carry no meaning: each such commit would need a judgement and often both behaviours, and the new one would first run just when the way back closes. Our simulator cannot mix two programs. |
| Earlier programs packed into each release, as in TigerBeetle | It converts what is on disk. Our state is in memory, and is what changes. |
| Graceful restart | It is there for the rest, but ends every session, and needs every client's consent. |
| **A second cluster takes the sessions over** | One narrow format, the result is seen beforehand, and going back is the same. It costs a second cluster's memory, and a pause. |

Tags are cheap. In bytes and nanoseconds, five outputs took 617 and 2,357 with postcard, and 508 and 2,100 with protobuf; 4 KiB of input 4,113 and 253 against 4,117 and 329. The links keep postcard all the same, as they need no tags now.

## What became simpler than the first design

The first design had the new processes join the old cluster as its next generation, stream between each other, and hold a copy of each update group's table.

- **Two ordinary clusters,** each with its own id, log and disks. The new one differs by one field, its duty. A cluster that is silent gives no stage a lease, and every path to the wire already checks that.
  Only the resets of `cluster stop` and BMP needed a gate of their own.
- **The command drives, and nodes only answer.** So it holds the comparison's memory, the newer program can bridge formats, and a failure is always handled in one way: do the round again.
- **State, not input.** A stream names the routes that have changed, and sends each as it is by then. Stale routes that die, or a move of either owner, begin that stream anew. No order matters, as the shadow sends nothing.
- **A mirror is a session, and adoption is a graceful restart.** The real session inherits the mirror's routes by the record that exists for that, so the shards see nothing.
- **No view crosses.** The old side writes out all that a slow peer lacks, behind its unacknowledged bytes. First tables, refreshes, old rules and old filters are then just bytes. The first design sent uncertain prefixes again.
  The price is a limit on the backlog, and that those bytes no longer merge.
- **One digest for each route,** over all classes of peers, instead of a table for each class. Both sides list the routes that change, so the pause compares only the last ones, and exactly: both tables are at rest then.
- **Output goes on in the pause.** Only input stops until the old table rests. Sealing at once would have sent 1,200 copies of the last changes through the command.
- **ADD-PATH ids are taken over by a hint** to the shard's owner, whenever a route differs only in them. Copying the Loc-RIB would have kept them too, but needs rankings and locations in the format.

## The commit

It is a two-phase commit in which the old log decides. The new cluster saves whom to ask before the pause, so only one save lies inside it.
To take that out too, the old cluster would have to ask the new after every restart in an attempt. We preferred the 5 to 20 ms.

The new side does not wait for old leases to end. A sealed slot can only repeat committed bytes, which is what a deposed owner does in any takeover.

[The model](../crates/cluster/src/model/upgrade.rs) has two overlapping commands, late and repeated steps, moves and two restarts: 193,000 states. It takes each log on trust, and has one pause for each command.
**It found a fault that the lab had not.** The command repeats its offer before the pause, to try the disks. That let a displaced command take the old cluster back, while the other's step was still on its way to the new one.
The sessions were then released to an attempt that nobody followed, and neither cluster would ever speak. An offer now names the last. Five other rules were each broken once, and it found all five.

## Measured

Single runs, on a machine with three times as much other work as it has cores.

| nodes on each side, sessions, prefixes | changes a second | the command's pause | the longest that a peer saw |
| --- | --- | --- | --- |
| 3, 50, 20,000 | 2,000 | 33 to 61 ms | 80 to 320 ms |
| the same, signed, between protocols 12 and 13 | 2,000 | | 204 ms over, 213 ms back |
| 5, 262, 1.1 million | none by then | 51 ms | |
| 16, 1,262, 150,000 | 5,000 | 230 ms | 480 ms |
| the same | 40,000, with which it was seconds behind anyway | 338 ms | 1.2 s |

`kestrel-upgrade` has not been run at its full size. Four million paths were 125 MB as UPDATEs, and took 25 s to copy and compare where their first load had taken 21 s.
A peer often sees 200 ms more than the command. That fits its retransmission timeout: what it sent in the pause was never acknowledged, as when [an ingress node dies](waking-peers.md).

## Found by reading it again

- A request that the command had given up on could arrive after a later adoption, and put older positions in its place. Requests are now numbered.
- A change of the new cluster's export policy in mid-run was not noticed, so peers would have been taken to hold routes under the new rules.
- A shadow that restarted still followed, but had lost the key of BFD's discriminators.
- Nothing checked that the new nodes could reach the peers at all.

## Found by going over and back in other tests

- A router sent a stack of labels without the capability. The decoder takes that, and the encoder would not write it, so the upgrade was refused.
- `check` could report no difference where there were some (bug 640). It counted the second for which one must last from the start of the round that found it. The pause, which compares exactly, was not affected.
- The old cluster confirmed changes of the configuration after it had fallen silent, and no peer ever saw them. It now refuses them, and its release voids those on their way.

## Found by an independent tester

- The confirmed change above, too (bug 702).
- A command that a second one had overtaken said that the old cluster still spoke, after the new one had begun to (700).
- SIGTERM never ended the last nodes of a released cluster, which kept its majority for sessions that it no longer had. It also logged those as lost (701).

## Not built

- The simulator does not hand over, as the command and the waiting live in the runtime. The lab can go over and back before every death in any scenario or case instead.
- Input that has arrived and is not acknowledged stays behind. Carrying it would spare some peers their timeout.
- The shadow sends no probes, since their way back through the router ends at the other cluster's address.

## The rules in full, at ff4447b3

A second cluster [takes the sessions over](../docs/upgrade.md). Each cluster's map has its *duty* (`cluster/duty.rs`), and a silent one gives no stage a lease. `stratus upgrade` carries each Adj-RIB-In to a *mirror* session there,
and compares a digest of what both would send of each route. In the pause the old cluster acknowledges no input, both tables come to rest, and the old slots are *sealed*: nothing more enters their journals.
Each session then replaces its mirror. One entry in the old log commits that.
