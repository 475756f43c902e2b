# RT-constrain on the exact export

Under RFC 4684 every PE wants another part of the table. In `services`, 1,200 PEs share 24,000 VPNs and six million routes.
An update group for each filter would cost clients × table, and a copy of what each holds would not move with its session.
So the filter had to become part of what a peer holds, and the work had to stay shared although no two peers get the same bytes.

## What a peer holds

A view names a filter, as it names export rules. A new filter is then a difference like any other, and commits range by range with the bytes that it causes.
Adding a target halfway through dropping another, a slow reader, ADD-PATH and a takeover need no code of their own.

| option | why not |
| --- | --- |
| An update group for each filter | 1,200 encodings of each change, and 1,200 scans for a first table. |
| One filter for the session, and a refresh when it changes | Repeats. A drop must know what was sent, also in the middle of an add. |
| A queue of added and dropped targets beside the views | A second kind of progress, to be ordered against the first. |

A session has four filters at most. Beyond that, changes merge until an old one is free.

The export's search, with filters among its moves, found one thing that the design had missed. A peer is due the newest level of a route *that it may see*.
While a change of a route's targets is unproven, a new filter can hide that level and uncover the older fallback, so the peer would go back in time.
Such a route now keeps its view until the proof (`export/retarget.rs`).

## Paying only for what is sent

- Each page has an index from targets to homes, so one peer's first table or new target reads only its own VPNs.
- A step for many peers is encoded once *by target*. Routes with the same sets of targets form a class, and a peer is sent slices of the classes that it passes.

That was right, and slow. These are single runs of `services --clients 480` on five nodes, on 17 cores of a busy machine. Peers get 4.8 GB in `connect`.

| version | `connect`, s | between nodes, GB | burst p50, ms | burst p99, ms | between nodes, GB |
| --- | --- | --- | --- | --- | --- |
| steps by target, cached by their two views | 34.8 | 5.5 | 520 | 7,758 | 1.8 |
| changes as a chain of links | 24.6, 37.4 | | 30 | 65 | 0.45 |
| one page for every view, with a faster encoder from elsewhere | 15.0 | 3.9 | | | |
| a crowd waits out the load of each table | 14.3, 20.9 | 3.5, 3.8 | 90, 170 | 604, 601 | 0.5 |
| and of all tables together | 13.0 | 2.8 | | | |

**The wrong guess** was that peers would share steps as those without filters do. But a hub takes a hundred times what a spoke does, so they never ask at the same moment,
each has a view of its own, and the cache never hit. Now the changes are a *chain* that is extended to the present before any peer is given that view. So every view begins a link.

In `connect`, the flood outruns the two seconds for which peers may follow each other, and each is left at its own index. A page that keeps, for each route, the *period* of views
for which it is news serves all of them. Letting peers follow each other through whole pages gained nothing, and was taken out.

While the tables grow, such a page is out of date before a second peer has it. So eight or more peers that have fallen behind wait for the end of the load, for 30 s at most.
Peers that keep up never wait. That does not touch a burst, and we have not found whether its later, worse figures are the machine's or those of other changes.
The search found a livelock here: a common page that did not suit used up the step's budget each time.

## The full load

**Most targets were missed** (bug 557). These are single runs at scale 1 on 32 cores. In the first the crowd's wait was 10 s, which is shorter than the load, and the cores waited 30 s for their host.
The others are of `40931b3a`. Five threads are a node's default there, and with seven replication has its own.

| | target | at first | now | with `--threads 7` |
| --- | --- | --- | --- | --- |
| `connect`, s | 15 | 61 | 39, 37 | 25, 24 |
| burst, p99, ms | 40 | 242 | 127 | 61, 54 |
| `add-target` and `drop-target`, ms | 50 | 22 and 24 | 19 and 15 | |
| `pe-dies`, s | 1.5 | 0.5 | 0.34 | |
| `mass-withdraw`, bystanders' p99, ms | 100 | 1,375 | 442 | |
| p99 around a death, ms | 200 | | 623, 449 | |
| a node's memory, MiB | 2,048 | 2,313 | 2,294, 2,301 | 2,276, 2,264 |

On the 17 busy cores `connect` took 47 s once, and passed the lab's limit of 60 s when they were busier. `services-large` was tried only at first, and had not connected after a minute.

- **Taking the routes in** is about 20 s of it there. Every node applies all six million on one thread, which also encodes.
- **Peers then drift apart**, as they read at different speeds, and the table is encoded five to ten times. Three would do: as a change, as a first table, and unfiltered.
- **The ceiling.** Peers get 21 GB. The lab's PEs needed 154 s of processor time for that on 13 threads, so 12 s, and were also saturated in `mass-withdraw`.
  Judging like routes by their first has since saved about a fifth in `connect`.
- **Memory** is 620 MB of Loc-RIB, 520 of shards with their standbys, 350 of Adj-RIBs-In and 230 of old values.

Two remedies for the drift failed, in one noisy run each. Letting a peer that has lost the crowd join it again, and return for the rest, scattered all of them: half as much was sent in 60 s.
A cache as large as the table took 230 MiB more, and saved little.

At first two runs of three also failed, and one of them showed a PE closed by our hold timer (bug 556). The four since have passed. Pacing shut some windows for 14 s. Scaling rounds a window down to 128 bytes, so one that seemed to have room for a segment
had none. Linux then sends nothing while it hears from us, and our hold timer ran. It now allows for the rounding. Without that, the test closes 7 peers of 200.

[A later entry](vpn-load.md) has what came of these.

## A stall and a panic

Both are of `services-small` at `40931b3a` (bug 558).

**The stall was the lab's.** On starved nodes the leader is killed while TCP handshakes are under way. Those live on their owner alone, so the peer gets a reset, and a real one dials again.
The lab's PE did not, and the others waited for its routes until time was up. With the kill at 2 ms, 4 runs of 4 failed in that way.
A PE now dials again if a phase has a fault and it has not read a byte, and 4 of 4 pass. Any later loss is still a violation.

**The panic has no known cause.** Its message was not kept, so we do not know whether it was a node's. It did not return in over 30 starved runs with backtraces on, though about half of those ended early:
threads ran for 10 to 35 ms in a second, so nodes took over 30 s to rejoin, and PEs' hold times of 9 s expired ([bug 686](bugs/health/bug-686-starved-load-ends-sessions.md)).

The rig now prints every node's panic before it removes the logs. Two runs on starved cores with overflow checks and debug assertions passed: one with those in the nodes, and one in the lab too.

## The operator's questions

At first `why`, `show route --to`, the advertised counts and `config diff` asked the update group alone, and so named routes that the filter held back (bug 555).
They now use the session's filter, and `why` has the answer `not-asked-for`. `testing/cases/vpn_reflector.py` asks each of them, on the manual's example.

## GoBGP

GoBGP 3.10 crashes on `vrf del` while it holds a default target. So a group can be sent the memberships themselves, which `interop-services` does.

## The rules in full, at ff4447b3

Under [RT-constrain](../docs/families.md#rt-constrain) a view also names a *filter*, made from the peer's memberships (`rib/export/filters.rs`). A new filter is a difference like any other.
Peers with different filters stay in one update group, and [each pays for what it is sent](rt-constrain.md).

- **One peer's backlog** is found through each page's index from targets to homes (`rib/loc_rib/targets.rs`).
- **A step that several need** is encoded once, sorted by targets, and each takes its slices (`rib/export/by_target.rs`, `demand.rs`).
- **The latest changes** are a chain of such steps, and every view begins a link (`rib/export/chain.rs`). So peers share them without asking at the same time.
  While the tables grow, the floor waits for the last peer that follows it.
