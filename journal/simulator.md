# The simulator

The lab can kill a node a few hundred times an hour, and cannot aim. The bugs that matter sit in
windows of a millisecond: between two commits, or between a pause and the news of it. So
`testing/sim` runs the real `Member` and `Worker` of every node on virtual time, from a seed.

```sh
cargo run --release -p stratus-sim -- --count 1000          # search
cargo run --release -p stratus-sim -- --with routed,backbone # only seeds that draw both
cargo run --release -p stratus-sim -- --with outages         # or bfd, or budget
cargo run --release -p stratus-sim -- --seed 260 --log debug # replay, with a trace
testing/sim/teeth/bite.sh                                     # break the rules, and see it notice
testing/sim/teeth/put-back.sh                                 # put old bugs back, and see their tests fail
```

## Choices

- **Peers have a TCP of their own.** With ours at both ends, a mistake could agree with itself. Theirs
  doubles its timeout without limit and forgets what was ACKed, as Linux does. They do share our BGP
  codec, which the lab checks against other speakers.
- **Faults are aimed.** The script waits for a node to ACK, send a SYN, learn of a map or begin a save,
  and strikes then. A pause can fall between a thread's making its output and sending it.
- **The log is the witness for P4.** Guessing one order from what clients saw cannot tell "A, B, A"
  from a step back. The checker applies the committed batches itself, and each peer must read a
  subsequence of that.
- **Mutations are patches**, applied to a scratch copy, so that the product has no switches.

## Bugs that it found

| seeds | what happened | fix |
| --- | --- | --- |
| 430 | An owner fell between committing a connection and committing its OPEN. The successor began with a KEEPALIVE. | Whoever finds the stream empty sends the OPEN. |
| 260 | A paused owner woke with an old SYN in its queue, and answered it. The peer's challenge ACK then drew a RST that hit the successor's live session. | Every RST for an unknown connection waits for a journal commit, which a deposed owner never gets. |
| 117, 869, 871 | A drain hung. A new leader dropped a "synced", and each decision that got through put off the timer that would have repeated it. | A timer of its own. |
| 573, 745 | A healthy node was taken out for lagging. Its worker reports only decisions, so the first after a quiet spell made it seem seconds behind. Two deaths then cost a session. | The member remembers where the worker was last level. A checker now fails any run that deposes a healthy node. |
| 3400 | A node came back with a disk from when the cluster was that one node, and founded a cluster at once. | A cluster neither grows from one node nor shrinks to one ([generations.md](generations.md)). |
| 500002390, 1000004917 | Every node said `settled` while a repaired fault was about to cost a node its tenure, so the next two deaths were really three. | Nobody says so while the leader has doubts ([failure-detection.md](failure-detection.md)). |
| 1000002582 | A sole copy waited two seconds for a new standby, and died meanwhile. | It is copied at once. |
| 4796, 8823, 16269 | A node that returned to service still waited for a checkpoint of its last tenure, so its standbys parsed no further. | A checkpoint ends with the tenure. |
| 600009537 | After a takeover, a lost connection's own End-of-RIB was parsed again and ended its graceful restart, so a saved route went. | That input counts as handled. |
| 700000034, 700000041, 700000092 | A signed peer was disabled while its owner died. The successor looked its password up in the configuration, found none, and sent the NOTIFICATION unsigned, so the peer never read it. It would also have taken unsigned segments. | The password belongs to the connection, and is in the journal. |
| 33291 | With three of five left, two nodes got the last answer to their canvass at once, and split the vote three terms running. | A node that could win first nominates any earlier heir that could. It does so only once: our first fix did it every term, and so elected nobody if that heir had a cut link. |
| 1000007362, 6441 | Nodes said `settled` while they knew that a link between them was closed. In 6441 two others then died, the new leader was at one end of that link, and a session was lost with the other end. | No node says so with a closed link. |

For a while the script steered around two of these: it left out such an old disk, and waited 300 ms after
each repair. Both detours are gone.

Other failures were the simulator's own. A stalled peer never answered our OPEN, and was rightly timed
out (2228). The script tripled a cluster in one change, or grew one that had a node out (1220), both of
which are refused on purpose. The health checker looked for trouble too seldom (980). A peer that had just
restarted was taken to be at rest before its first table came (600004772).

Seed 6441 also showed a chance that we do not take. When all of a slot's copies are taken out in one entry, the last one
named keeps the slot, and that should be the one most likely to come back.

## A hundred thousand seeds

At commit 26c41f0 we ran seeds 0 to 69,999, and the first 10,000 each of those with places and ADD-PATH,
with `routed` steering, and with graceful restart and signatures. That is 16.7 days of cluster time, and
took 45 minutes on 16 to 24 busy cores. **One failed**, 600009537 above. With only its fix (b0ff1ad) applied to
that commit, it passes. An earlier attempt, at 1451795, was given up after about 17,000 seeds and the three failures
of the checkpoint.

Later we ran 102,000 four times: seeds 0 to 59,999, and the first 8,400 of each of the five other ranges. That is 19 days of
cluster time, and takes a quarter of an hour on 48 cores. Three failed at 5623545, and another at 635a9fe; they are named
above. **None failed at 81bb41e, nor at e64eac4.** Any change of timing gives every seed a new story, so about one in
50,000 finding something new is what to expect. Nor is a clean run a proof: 81bb41e could elect nobody with a dead leader
and a cut link among four nodes, which only reading found.

At 7db4d62 we ran 102,000 new seeds, from all seven ranges, and at 30cd978 another 85,000, from all but those at 700 and
800 million. None failed. But the seeds say little about I8 while slots move: with rounds that ignored moves altogether,
1,000 of them passed. That rests on the argument in `deciding/barrier.rs`, and on its unit tests.

## Teeth

Failures in seeds 0 to 299 at commit 50ccd56, which has none unpatched.

| patch | failed | by |
| --- | --- | --- |
| ACK before commit | 62 | I1 40, I8 22 |
| send before commit | 35 | I2 13, P1 22 |
| promote a stale copy | 17 | a node's own assertion 16, P3 1 |
| commit on one copy | 27 | a node's own assertion 16, I1 6, I2 3, P1 2 |
| decide before all inputs are back | 38 | P1 (an UPDATE with quiet input) 37, I8 1 |
| copy the table without tombstones | 1 | P3 |
| forget tombstones that a cursor needs | 4 | P1 |
| withdraw without a round | 7 | I8 |
| speak without a lease | 10 | I1 3, P1 4, P5 3 |

The first try missed the stale copy altogether. It killed a node as soon as *any* slot had a joiner, and
only about six slots of 251 hold a peer. It now waits for one that does.

At commit 1ebfb0e, 19 of the 20 patches were caught within 100 seeds. The other, `inherit-unsettled`, failed none of its
first 1,000 seeds and four of the next 4,000, which pass without it. So `bite.sh` reports it as missed unless it is given
some thousands, and that corner is guarded by the long runs alone. `make test` checks only that every patch still applies.

## A range of seeds for each new thing

This is how it was until [features were drawn independently](tests-that-bite.md), and the seeds named on this page are
from then. One more throw of the dice would change every old seed's story, so new behaviour got a new range. From
700,000,000 most sessions run over IPv6, behind a router that holds neighbour discovery to the rules of
RFC 4861. Each such run ends with one peer being disabled, cleared, or left deaf past its send hold time,
while a node dies. From 800,000,000 there are up to 28 peers with four export policies, so that
[update groups share chunks](update-groups.md).

Of the first 200 seeds from 700,000,000, eight failed, all by the lost password above. With that fixed, the
first 3,000 passed. With one rule broken on purpose:

| patch | failed | by |
| --- | --- | --- |
| announce a door without the override flag | 2 of 60 | P1 |
| an IPv6 next hop to anybody | 37 of 60 | P1 |
| KEEPALIVEs hold off the send hold timer | 14 of 60 | send hold timer |
| it runs out five seconds early | 5 of 60 | send hold timer |
| a shutdown without its message | 23 of 60 | shutdown message |
| share a chunk across places that differ | 13 of 30 | P4 12, P3 1 |
| share it whatever each group held before | 19 of 30 | P3 |

From 900,000,000, up to three changes of rules come just before a fault: the import policy, the costs, a peer's
place and its number of paths. Of the first 600 seeds, 49 failed the check that a path keeps its id. The check
asked too much: no id is higher than the most paths that its place is sent, and a path is known again by its
attributes, so new rules may renumber it. In this range that check ends with the first such change, and the first
1,500 seeds pass. If outdated shards are never read again, 59 of 100 fail P3. Two other planted bugs passed all 100,
and are left to unit tests: stating a place before all decisions have it, and activating a shard that was read again
before its own proposals are through.

## Outages, memory budgets and peers' BFD

These parts had 45 new bugs in one release, and the simulator checked none of them. A seed from 10,000,000,000 on may draw `outages`, `bfd` and `budget`
beside all other features, so lower seeds run as before. Such a run takes about 7 core-seconds. The checks know only what peers see, so that they outlast the mechanisms.

| feature | what happens | what must hold |
| --- | --- | --- |
| `outages` | Peers keep routes, with the N bit, LLGR or neither. Up to three links beyond the gateway fail, overlapping or in turn. All nodes lose carrier or power, and single nodes fail. Peers return late, restart and hold their tables back, pause in mid-table, or are shut down and still accept connections. | No client loses a prefix while a source that has it is kept or awaited (`check/kept.rs`). Stale routes go within 30 s of the last input, or `deferral_time` after a restart. Other peers keep their sessions. |
| `bfd` | Most peers run multihop BFD through all other faults. One dies, mostly as a node dies or pauses. | P1, so no false Down at either end. The dead peer's routes go within 1 s, or 4 s in a failover, or 3 s after ingress last moved. |
| `budget` | With 256 MiB, a transit loads up to a third of route memory, clients stall, a peer leaks without end, and a node fails. | Counted memory stays within the budget, looked at every 50 ms. All but the leaking peer and the stalled clients keep P1 to P4. |

- **The check of End-of-RIB asks only what the manual promises.** Peers count as silent together if their links fail within 4 s, or at once with BFD. A wait counts from a client's *first* return.
  A prefix is not judged once a source has changed it, nor for a client from which one of its paths is hidden. The limit of a restart also ends an outage that falls into it: the manual gives both limits, and the cluster takes the earlier.
- **Half of the prefixes have one source.** With paths from all sources, and one delay drawn for each peer, 70 runs missed bug 1801: another path hid each loss.
  With sole paths, and one delay for sources and another for clients, 3 of 90 found it in the unfixed code. Five more showed bug 1345, and one 1513.
- **Leaked routes bypass the ledger.** Clients only count them, and just two clients are sent them.
- **A dead peer can delay its own detection.** After a failover, its silence makes ingress fail over, and each move suspends BFD for 2 s more. The manual allows that, so the limit follows the moves that the router sees.
- **A restarting peer must end its memberships at once.** Ours first held that End-of-RIB back too, and rightly got no VPN routes.

The first 600 runs found bugs [1970](bugs/restart/bug-1970-nodes-forget-an-outage-in-turn.md), [1971](bugs/restart/bug-1971-takeover-hides-an-outage.md),
[1972](bugs/restart/bug-1972-late-client-shares-an-earlier-wait.md) and [1973](bugs/bfd/bug-1973-kept-bfd-packet-ends-the-next-session.md).

Two or three of these patches were planted together, and their failures told apart by the promise:

| patch | failed | by |
| --- | --- | --- |
| `restart-forgets-sources` | 4 of 12 | End-of-RIB |
| `idle-source-awaited-for-long` | 1 of 16 | stale routes |
| `bfd-expires-unconfirmed` | 4 of 12 | P1 |
| `bfd-never-settles` | 7 of 8 | BFD |
| `leak-is-never-closed` | 2 of 3, and the third ended earlier | P6 |
| `leak-closes-bystanders` | 2 of 4 | P1 |

## What a run costs

The profile of the first seeds is flat: 77% is the nodes' own code, in which no function takes over 1.5%, and the checks take about 8%.
A build at opt-level 3 with thin LTO and all assertions ran 16 seeds in 60 core-seconds, against 69. It takes 900 to build, so it gains nothing in one `make test`.
In stories with many peers, comparing tables took 35% and comparing streams 14%. Tables are now ranked once for each location, from the last mismatch on, and streams are compared a segment at a time.

## What `settled` can promise

After every node has said `settled`, no node may be taken out until the next fault. There is one waiver: a healed
link may still be held up, as TCP backs off, with nothing on it 60 ms late yet. To see whether it is needed, we ran a
scratch copy whose every fault was a cut of 20 to 600 ms, and which stood still for 800 ms after each `settled`.

Without the waiver, 26 of about 3,900 such cuts ended in a failure. Each time a link of that node was held with nothing
on it, or with something too young to be missed, so no node could have known. The waiver stays, but now covers
only the two ends of that link, where it had covered all nodes. Of 19,990 cuts, 995 then used it, and two failed
without it: [an election had ended a doubt](failure-detection.md#suspicion-before-the-verdict).
With that fixed, none of 20,000 failed.

## What it cannot see

Memory is what the nodes count, so what they fail to count is the lab's to find. Kept routes never expire at a client,
the list of known peers is saved without delay, and peers' BFD shares our state machine and loses no packet to bad weather. Only runs with the feature `overload` have cards of limited speed, and steps that take time, by the
bytes that they move. The links' credit is the program's own code, but the kernel's TCP beneath it is one queue
that loses nothing. In every run, no message between nodes may be longer than 384 KiB. A peer
either dials or listens, so both never open at once. The program's own threads, links and sockets are
modelled, not run. While any node is down or any link is out of order, and for 1.5 s after unless all have said
`settled`, a healthy node may be taken out without complaint.

## A stall that was wrongly excused

In seed 317 a new journal connection stood still for over two seconds. It had nothing to carry at first, so all nodes said `settled`, and one end was
taken out later. For a while the check of health excused that. But the nodes could have known, and [now they do](bugs/health/bug-42-settled-before-connected.md).
