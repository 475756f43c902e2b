# Placing sessions by update group

## The problem

`carrier` has 100 distinct outputs. A slot was a hash of the address, so each of six nodes had all 100 update groups, with four clients in each. Every node encoded all of them, and copied them to two standbys.
More nodes made that worse, not better.

A study of 4833e38c stood in for placement by choosing the clients' addresses. With its other prototypes (slow streams, a held first table, a factored encoder), the full size had a burst p99 of 5.5 s without placement
and 105 ms with it, in one run each. On one node's share, with 428 clients:

| update groups on the node | other prototypes | processor s | p99, ms |
| --- | --- | --- | --- |
| 100 | none | 40 | 7,311 |
| 100 | all, with passes 20 and 50 ms apart | 28, 24 | 4,968, 2,636 |
| 16 | none; the second with 8 locations | 26, 26 | 254, 1,510 |
| 16 | all | 15, 16 | 171, 117 |

So nothing else that was tried replaces placement. Its risk is a second owner for one address, which would answer the peer's segments with a reset (I3, P1).

## The options

| | new states | |
| --- | --- | --- |
| Hash only a block of addresses, such as a site's /26 | none | The operator must name the blocks, and groups must follow the address plan. |
| So many slots that each peer has its own, placed by group | none | With 16,384 slots, 14% of 2,500 random addresses share one, which gives each node some 25 further groups. Every slot costs a journal, a place in each barrier and a line in the map. On paper. |
| The study's: a part from a table, a lane by hash, and a peer moves while it has no session | for each address: staying, leaving, left | The owner must fence an idle address, tell the log, and refuse its SYNs meanwhile. Sessions last for months, so a regrouped peer would move only at its next reset. On paper. |
| Move a live session between slots | many | Two journals, and the shards' list of sources, must change in one step. On paper. |
| A pure function of the configuration | none | Unsafe: editing a policy would move live addresses. |
| **A table in the map that only grows** | none | Chosen. A regrouped peer stays where it is until the next hand-over or generation. |

## The design

**The rule** (`ids/slot.rs`, `place_peers`). The table gives blocks of addresses a range of slots, and the old hash picks one slot of the range. All 251 slots give exactly the old slot.
A change of the configuration carries a table of all its addresses, and the log takes from it only the addresses that it lacks. So an address gets its slot in the entry that first admits it, when no node can hold anything of it.
It keeps that slot when it is removed, as its connection may still be closing. No answer rests on the proposer's plan, which may even be of another generation.

The table is not saved. A generation begins with a fresh plan, so the disk's format is unchanged, and an old disk gets the gain. A shadow gets a fresh plan with the configuration that it copies,
and all its slots are born again in that entry. So sessions that are handed over are placed, and the hand-over's format knows nothing of it.
A peer that has been removed is not in that plan, but may still bring a hold-down or a closing session. Its address is then added with its hashed slot ([bug 2100](bugs/upgrade/bug-2100-hand-over-splits-a-removed-peer.md)).

A table has at most 32,768 steps, which is 16,000 scattered addresses. Past that, all further addresses are hashed.

**The plan** (`node/slot_plan.rs`). Clients with one export policy, location, number of paths and set of families are a *class*. Classes lie side by side, each as wide as its share of the addresses. These stay hashed:

- eBGP peers, non-clients, and clients with neither a policy nor a location, which is where full tables mostly come from;
- a class of over 1,024 addresses, as a wide range says nothing of how many will come;
- a class with over an eighth of the rest. Two classes on three nodes each would halve the cluster if only one of them took a full table. So `kestrel`, `services` and `data-centre` keep their old slots;
- all peers of a lone node.

A new peer joins the range that most of its class has. A new class goes where there is room.

**A class has at least four slots.** Nothing in the configuration says which clients send full tables, and the leader can part only slots. Reckoned for 100 classes on six nodes, and not timed:

| least slots | classes on a node | on a seventh that is added | twelve full tables in one class |
| --- | --- | --- | --- |
| none | 18 | 20 | one or two threads, for good |
| **4** | 18 | 22 | up to four nodes |
| 8 | 20 | 31 | up to eight |

Such a class still begins on one node and its two standbys. The leader parts it only once loads are steady, and only at 1.5 times a node's share.

**Neighbouring slots move together** (`raft/state/runs.rs`). A takeover gave a dead node's slots to its two standbys in turn, and so gave both all its classes. The counts are now the same, but in runs.
The classes on the busiest node, of 100, in a model of the moves:

| nodes before the death | in turn: at once; evened out | in runs | also keeping the last choice | ideal |
| --- | --- | --- | --- | --- |
| 4 | 52; 45 | 40; 37 | 40; 37 | 33 |
| 6 | 35; 27 | 27; 27 | 27; 25 | 20 |
| 9 | 24; 18 | 19; 18 | 19; 18 | 12 |
| 16 | 14; 11 | 12; 11 | 12; 11 | 6 |

The third was not worth a rule.

**The kernel's filter** has no room for the table, and needs none, as every reader passes on what is not its own. It still goes by the hashed slot. A further Bloom filter has the connections for which that gives the wrong answer
to "forward it?". A placed peer's segments mostly reach their session through the ingress thread, as all bundled ones do. The study's lanes would have kept the thread in the hash, but only for numbers of threads that divide the lanes.

## A node's standbys

A study of bulk work asked that a node's slots have standbys on at most four nodes, as it saw journal traffic grow from 340 MB on three nodes to 780 on eight. They already have them on two, the next in a ring that alternates zones.
The traffic grows because each node sends its own copy of a hashed group's chunks to those two. `a_dead_nodes_slots_stay_with_their_neighbours_and_still_spread_evenly` now holds the two.

## Tests

The simulator's feature `classes` places its clients, admits some late, changes every class beside a fault, and removes a peer and admits it again. Half of its plans ignore the table in force.
`check/slots.rs` follows each address through the maps. The scenario `placed` has real processes, through a hand-over and back, a death, and a node's removal and return.
Each of three planted bugs was found by eight seeds of eight: a new plan that prevails, a first table that is empty, and forwarding by the hashed slot.

## Figures

Placement alone, 1d1005fe against acb64723, in turns on 32 quiet vCPUs. `carrier` had its 2,500 clients and 100 update groups, but 35,000 prefixes and a burst of 30,000 updates a second for 4 s, which both keep up with.

| | hashed | placed |
| --- | --- | --- |
| cold start: prompt clients, s | 4.1, 2.6, 3.8 | 1.7, 1.5, 1.4 |
| its processor s | 92, 77, 87 | 55, 53, 51 |
| its MB between nodes | 2,766, 2,655, 2,791 | 1,243, 1,241, 1,148 |
| burst: p50, ms | 75, 77, 95 | 28, 27, 26 |
| **p99, ms** | **562, 583, 675** | **54, 51, 49** |
| its processor s | 90, 89, 87 | 91, 90, 89 |
| its MB between nodes; to peers, in the first pair | 1,307; 4,547 | 755; 5,286 |
| `kestrel-kill`: load, s | 5.0, 5.2, 5.3 | 5.0, 5.4, 4.8 |
| its burst: p99, ms | 81, 50, 52 | 45, 43, 44 |
| around the death, ms | 42, 58, 56 | 45, 47, 38 |
| its processor s | 193, 195, 194 | 194, 195, 194 |

The burst's processor time does not fall: passes follow each other sooner, so less is merged and peers are sent a sixth more.

**Placement alone does not carry the full profile.** On a machine whose host withheld over 100 processor seconds in most runs, without link-time optimisation, one run each:

- With 70,000 prefixes and the whole 100,000 updates a second, the burst kept every promise, and its p99 was 9.8 s.
- At full size the cold start was paced to about 0.4 MB of input a second, as it is when hashed, and was stopped after two minutes. A hashed run had 45 of its 343 MB left after 422 s, and had sent 372 GB when the lab ran out of memory.
- `kestrel`, `kestrel-kill` and `data-centre` kept every promise. They took 742, 653 and 605 processor seconds, against baselines of 663, 597 and 505 from a quiet machine, and their first bursts had a p99 of 985, 1,463 and 249 ms.
  The pairs above show that for `kestrel-kill` this was not placement. `data-centre` was not timed in pairs.

## Limits

- A peer whose group changes, or that is carved out of a configured range, keeps its slot. That costs its node one more update group until the next hand-over or generation.
- A node that is added takes the last few slots of every other, and so has more classes than they do.
