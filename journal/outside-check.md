# The promises, checked from outside

The lab and the simulator were written by those who wrote Stratus, and can share its blind spots. So
[`testing/audit/`](../testing/audit) was written from the RFCs, the requirements and `docs/` alone, without sight of any
source. It has its own peers on kernel TCP, its own best-path reference and its own judge, and uses only
`stratus-lab up`, `exec`, `fault` and `down`, and `stratus` commands. [Its README](../testing/audit/README.md) says how to run it.
`door`, `settled`, `rivals` and `limit` came later, with sight of the rig and of the tests but not of the reflector, and
`rest` after a reading of its changes. Then a second reader, who had seen no source either, listed the promises afresh and
added `six`, `hasty`, `rules`, `paths`, `flaps`, `policy`, `place`, `gap`, `disk`, `keys` and `time`. A third, who had seen none
either, held the list against the documents and the checks, and a fourth, likewise, added P6, P7 and [the old defects](defects.md) in other sizes.

Its peers record each message, when each UPDATE was TCP-ACKed, and every segment with the node that sent it.
Eight sources, client and eBGP, keep 50,000 prefixes of both families changing unevenly, about 2,000 a second.
The hold time is 9 s, and in `hasty` 3 s.

## The promises

| from [the guarantees](../docs/guarantees.md) | how it is tried | part |
| --- | --- | --- |
| P1: no session ends or is asked to refresh; one unbroken stream; resent bytes are the same; no UPDATE with quiet input | Owners and the leader killed, crashed, paused for 0.25, 0.4 and 10 s, and restarted plainly, wiped, stale and by SIGTERM: under churn, with tables flowing both ways, with a stalled and a trickling client, and with no input | `three`, `five`, `sixteen`; over IPv6, `six` |
| P1 for two deaths at once, on five nodes or more | The leader and an owner together; a rack of two | `five`, `six`, `sixteen`; `routed` |
| P1 for a half-dead node, one that fails again before it has recovered, and `routed` steering | Four kinds of cut link; faults at random times | `half-dead`, `storm`, `routed` |
| P1 with the shortest hold time | The faults under churn, two deaths at once, and a cut | `hasty` |
| P1 after a long silence | Deaths, a pause and a cut, each after 13 s with no input | `rest` |
| `settled` can be trusted | Twelve times, one copy of the busiest session is paused, cut off, unplugged or killed. The other two die at the first `settled`, about 0.1 s later | `settled` |
| P2: what was ACKed is kept, and leaves no gap (I8) | A kill after the ACK of half a message; a withdrawal the instant that another source's route is ACKed; winners withdrawn until none is left | every trial has some, `three` to `sixteen` all |
| I8 at its hardest | One prefix changes hands as fast as TCP acknowledges, while each node dies in turn. No gap is excused, not even within the limit that P2 states | `gap` |
| P3: the right tables within 30 s | Every client, prefix and attribute, at each quiet moment | every trial |
| P4: nothing steps back, and one order explains all clients | Every advertisement, also from one session to the next, and while majorities die | every trial |
| P5: a minority says nothing new, and after 2 s nothing; the majority converges; all is well after the heal | 1\|2, 2\|3, 2\|4 and 7\|9 with the leader cut off, and cuts that leave no majority. In those only UPDATEs are forbidden; from a minority, any data, but not bare ACKs | `three` to `sixteen` |
| P1 to P5 with one door | 150 listeners and eight times the churn. The door's holder, the leader and the busiest source's owner are each killed, paused and cut off; then the holder and the leader die together, and return with corrupt disks | `door` |
| P1 to P4 while import and export policies, IGP costs, places and numbers of paths change; no step back to older rules; a new session never gets the old policy | Fourteen changes in mid-churn, some back to back, within 0.2 s of a kill, crash, pause or cut. After four more, sources and clients connect anew | `rules` |
| P1 to P5 with places, ADD-PATH and export policies; paths keep their ids through a fault with no input; no prefix is left without a path while ids change | Five such groups, through the faults of `five` but for the death while tables go out and the loss of the majority | `paths` |
| P2 to P4 while sessions flap | Three sources hang up again and again, two withdraw and announce, and nodes fail. Then withdrawals among 40 peers that keep connecting | `flaps` |
| P1 for a session of any age, and for what it has learned | 125 new sessions a second, through five kinds of fault. A path MTU through four, with no second ICMP error. Copies of a busy session, made over 100 Mbit/s and from 50 and 55 ms away | `move` |
| A dead peer goes within three hold times | While its owner dies again and again, under both steerings; while the gateway misses ARP half of the time | `diff`, `dead-routed`, `move` |
| P2 for each peer by what it is sent | Hand-overs above a path that one of seven rules hides, while nodes fail. A path that is too long for an ADD-PATH client whose location changes. A restarted peer that resets at once | `hidden`, `gap` |
| Nodes that hold no route delay nothing | All three copies of a slot are killed, paused or cut off | `idle`, `reach` |
| A slow client gets its End-of-RIB | It reads a tenth as fast as the table changes, and its owner dies | `move` |
| P6: no peer costs another its session or its routes, or takes a node out or past its memory | Eight attacks of 12 s on a budget of 320 MiB, each with a node's failure in the middle: wide and long UPDATEs, policy edits, heavy churn, prefixes that come and go, endless growth, endless refreshes. An attacker that is closed goes on from another address | `attacks` |
| P6: nor does a stranger | Six floods of 100,000 to 700,000 packets a second, each during restarts in turn, a drain, or a death and two changes of policy. A new peer must connect meanwhile | `floods`, `floods-routed` |
| P6 with a bug in each stage | Panics, aborts, stack overflows, loops and sleeps from ever new addresses, while a node fails | `planted` |
| P6 and P7 together | Attacks beside floods; peers that connect and reset, send single bytes, or change a thousand paths to a prefix. In each, one node gets SIGTERM as another dies and policy changes twice | `all-at-once` |
| P7: no drain, removal or SIGTERM ends a session; `degraded` is said | Restarts with no waiting, in turn and all at once; all of it with nodes dead; all nodes drained at once; an operator on each node who knows of no other; a configuration of 21 MB; changes of the roster with two dead | `upkeep`, `upkeep-five`, `resort` |
| P7: a change ends just the sessions that `diff` names | 25 changes of a group's or a range's keys in one `apply`, as the leader dies, and a rollback. The router's and the steering's keys | `diff` |
| Each prefix follows the old rules or the new | Import and export swap two communities, 18 times, back to back, while nodes fail | `rename` |
| Too few nodes found no rival; adding and removing nodes ends no session | Five shrink to two, are refused one, and grow again. Three of five, two of three and one of two wake with the files and disks of those times, cut off for 12 s | `rivals` |
| The configuration outlasts a loss of power, with one disk empty, full or read-only. A bad disk costs no session, and `apply` does not claim what is on no disk | All nodes killed at once | `ops`, `disk` |

| from the other documents | how it is tried | part |
| --- | --- | --- |
| RFC 4271, 4456, 4760, 6793 and 1997, with odd peers and routes | 2-byte AS, no capabilities, hold times 0 and 3, single bytes, tiny buffers, reboots, full and outgrown messages, refresh in mid-table, 600 peers at once | `odd` |
| Long messages, enhanced refresh both ways, graceful restart, ADD-PATH, IPv6 next hops for IPv4, roles | Each through its owner's death | `ext` |
| TCP-MD5, GTSM, active open and collisions, bare TCP, path MTU, blind resets and ICMP, a SYN flood | Likewise, but for the blind attacks | `tcp` |
| Everything is sent as CS6 | Every segment | every trial |
| RFC 7606 and bad OPENs; a log line names the peer | Each verdict, and 3,000 damaged UPDATEs | `bad` |
| Attributes that reset routers; filters by number and size; the first AS; a next hop from policy; commands show all attributes | Each verdict from a client and from eBGP, through the owner's death | `filter` |
| Hold-downs, `max_sessions` and `min_hold_time` | Through faults | `diff` |
| Other users change nothing, and read no secret; a removed node learns nothing | Every command and request as `nobody`. A later password is sought in the node's disk and memory | `access` |
| The gateway's MAC is not taken from another VLAN, nor against a pin | Five kinds of tag, ARP and neighbour discovery, while a node restarts | `segment` |
| Nobody cuts the operator off from the API | 1,500 connections a second that say nothing, half a request, or ask for all routes and read none | `api` |
| `cluster recover` and `cluster stop` | With nodes dead | `resort` |
| Sessions spread over the nodes | Four common strides. [Some others do not spread](slot-hash.md), and are not tried | `spread` |
| No panic | The nodes' logs | every part |
| The limits on a peer's paths to one prefix, attribute sets and weight in one shard; what it has replaced does not count | Each is approached, kept through the owner's death, and passed | `limit` |
| Each condition and change of the policy language, and the order of terms | A route that hits and one that just misses, on import and on export | `policy` |
| When places change, peers are sent only what differs for them | Places added and removed, and groups moved, over 100,000 prefixes | `place` |
| Changes apply at once or not at all, overwrite nothing unseen, roll back though their node dies or stay if confirmed, and reset a session for its role, families or ADD-PATH but not for its timers; non-clients, eBGP export, RFC 8212, IGP costs, `max_prefixes`, `send_hold_time`, the pace of KEEPALIVEs; drain, clear, disable; twelve similar export policies; listings and MRT; events outlive their node; no answers without a majority | Under live sessions | `ops` |
| A new authority ends no session; the API off loopback wants TLS, and a reader cannot change anything | The three rounds; three tokens | `keys` |
| Propagation time, also while a node dies | 5,000 changes a second to 24 clients. The figures are printed, and only a change that never arrives fails | `time` |

**Not checked:** anything at Kestrel's size, and so speed and the rest of [performance](../docs/performance.md), which only the lab
measures; a stuck worker thread; zones; upgrades
between releases; the text of shutdown messages; metrics, alerts, the page and the package. Nor these: how soon a half-dead node is
taken out, or a session with no copy given up; that sessions go on if a lost majority returns in time (they did, but are allowed to end);
a leader whose log alone is lost; a clock that stands still; a first start, and a file with one node; a loss of power with an old or
corrupt disk, or one that loses unsynced writes; `routed` or TCP-MD5 over IPv6; ADD-PATH over eBGP; the 360 s limits on stale routes;
resets for a new AS of our own; and in policy, prefix files and matching `no-advertise`.
Whether an ADD-PATH id is kept under churn is not judged. The order of two paths that differ only from MED on is judged
loosely under P4, though exactly under P3. So is which of several paths should have been sent, and so is all that differs between
versions of the rules while more than one may be in force. A withdrawal to a source is not judged for a prefix that it ever announced.

## The latest result

These ran on `1983696c`. The only later change of the program undoes the fix of [bug 446](bugs/changes/bug-446-trial-ends-at-once-beside-a-drain.md), in `f7c586b0`. They all shared one machine, at load averages of 35 to 175 on 32 cores.

| check | result |
| --- | --- |
| all 520 cases, once each | 484 passed, 31 were of open bugs, and 5 failed. Of the 31, those of 207, 209, 249 (`put_off_reset_is_lost`) and 373 did not show their bugs this time |
| the audit's 55 parts | 53 passed. `attacks` and **`all-at-once`** failed |
| `history.py`, seeds 810000 to 810099, run by an independent tester | all passed, with 1,319 faults, 1,853 changes and 21.8 million messages. So did 25 more without an operator |
| that tester's 26 other runs, with capture, VPN routes, ADD-PATH and 43 losses of power | all passed |
| the simulator, seeds 52000000 to 52009999, on `f7c586b0` | all passed |
| the searches of the barrier and of changes, 1,001,000 and 1,002,000 fresh cases | all passed. [One case](one-quiet-barrier.md#the-search) of an earlier search did not |
| `make demo` in a fresh clone, on `f7c586b0` | passed |

Each failure was run again with less load, to tell starvation from a bug:

| failure | what it showed | with less load |
| --- | --- | --- |
| `all-at-once` | a healthy node taken out, bystanders closed, and routes sent twice | **The repeats stay: [bug 456](bugs/export/bug-456-repeats-under-attack.md).** The rest did not recur. `c5913ee` also had a node taken out and a session lost when it was starved |
| `attacks` | a healthy node taken out, and routes sent twice | passed |
| `PART=1 outage_evicts_prompt_readers` | some 185 clients closed, in three runs on shared cores | passed once on free cores. It is probably the rule for an overdrawn node ([bug 289](bugs/memory/bug-289-outage-evicts-prompt-readers.md)) |
| `narrow_paced_takeover` | two sessions with a hold time of 3 s ended | passed three times, as did `9ba22774` beside it |
| `paced_takeover` | trouble before any fault | passed |
| `shard_overflow` | a node taken out | passed |
| `long_path_filter_restart`, for open bug 47 | could not run | failed, as is expected |

The scenario `planted` and the audit's part of that name each failed once on a starved machine, a little before this commit: a worker of the unoptimised build was taken for stuck.

**`history.py` has two blind spots,** which that tester found by spoiling records. After `peer disable` and `enable`, the old configuration can excuse a lost route: 42 of 174 forged losses passed that way.
And without `STRICT`, any repeat after a change is excused. There were 15,025 of those, 77,439 with path ids, and 528,078 needless withdrawals. Neither excuse applies to the 25 runs without an operator.
That tester's check left out hostile peers, Kestrel's size, zones and real routers. [The doubts](doubts.md#around-the-fixes-of-bugs-421-to-455) say what nobody searched, and the README lists every open bug.

## The result at `3fb0f75`

At `3fb0f75` a second reader ran all 55 parts, 169 cases and 18 scenarios, once each. [The list of promises](../testing/promises.md) has the result for each row.
**All parts and scenarios passed. Six cases failed, all of open bugs and all as expected.** No new bug showed.

| case | bug | what it showed |
| --- | --- | --- |
| `FORM=unlike PREFIXES=1 UPDATES=40000 long_path_filter_restart` | 47 | Another peer's changes took over 30 s. |
| `narrow_card`, also with `NODE=leader` | 81 | The node was not taken out. |
| `PAUSE=0 hoarding_loop` | 117 | A node held 509 MiB of its 256. |
| `NICE=-10 loop_on_a_starved_node` | 118 | The node was taken out. |
| `slow_load` | 149 | The load took 7.99 s, for a target of 6. `kestrel`, which runs inside it, passed. |

`narrowing_paced_takeover` (207) and `narrowed_second_takeover` (209) passed. They show their bugs only now and then, so both bugs stay open.
`try-package.sh` and `try-systemd.sh` passed, and so did `try-upgrade.sh`, from `bc80388` to this program and back.

The parts, the cases and all of `half-broken` ran eight at a time on four cores each, with three quiet cases beside them at first, and twelve small scenarios on eight cores each.
`kestrel`, `kestrel-kill`, `kestrel-midtable`, `kestrel-flap` and `eighty-feeds` each had the whole machine.

The outside checker of Kestrel's size passed `maintenance-night` once and `split-fabric` twice on this program, on 24 cores. In two of those runs the slowest phase converged in 18.0 s or less.
The first `split-fabric` shared its cores with a build and with the checks above. There the return of all 1,260 peers took 29.8 s, against 12.5 s in the second.
At `a45dbd7` it had passed them four and three times, within 18.1 s.

**Not checked at this commit:**

- `make bench`, and the runs of the next section but for those three scripts. The tutorial is left to `make test`.
- The latest changes for bugs 200 and 205, which have no case of their own. This check shows only that the other checks pass with them.
- The open bugs that only unit tests and the simulator show. A pass here says nothing about them.

## Long runs and checks by hand, at `a45dbd7`

These ran just before the latest changes for bugs 200, 205 and 207, on four cores each of a busy machine. **No promise was broken.**

| | |
| --- | --- |
| `chaos`, seed 4, the whole hour | Passed, with 835 million advertisements checked and no session lost. The latest route took 1.54 s, and memory peaked at 130 MiB. The longest takeovers were 1.67 and 1.61 s, which is over the 1.5 s that `kestrel-kill` must meet. Both those minutes had a cut link to the peers, but we did not find which fault it was. |
| `soak`, whole | Passed, with 105 million advertisements checked. **Its memory rises ever more slowly, but had not stopped.** The fullest node had peaked at 115 MiB after 6 minutes, 123 after 15, 128 after 27 and 130 after 35, and at 145 in the last `peel`s. |
| With seed 5: `reimport`, `partition-sixteen`, `far-clients`, `deaths`, `restart`, `pause`, `sites`, `poison`, `full-links`, `narrow`, `hostile`, `interop`, `half-dead`, `maintenance` | Passed. |
| `make demo`, `try-package.sh`, `try-systemd.sh`, and `try-upgrade.sh` from `bc80388` and back | Passed. |
| The restart of [bug 117](bugs/memory/bug-117-loop-that-allocates.md) under systemd | A copy of `try-systemd.sh`, not kept, had the planted bugs, 256 MiB and four offenders. In two runs of two, each node replaced itself and became ready again. Its unit stayed active with the same process id, and both BIRDs kept their sessions and routes. |
| The last two mends of [bug 203](bugs/export/bug-203-cached-pass-in-a-gap.md) | Each was undone by itself. Its own test then failed, and the other's passed. |

The first run of that copy then failed by its own mistake. It sent four more offenders and wanted every node to restart again, but one node met only three loops, and stayed at 91 MiB.
The second run left that step out, and passed all the script's own steps after the restarts.

In the plain `try-systemd.sh`, `cluster stop` said that not every peer could be sent a Cease, though all nodes were well. The likely reason is that its BIRDs call again after about 0.8 s, just when the command looks for open connections.
In a run whose logs we read, both got a Cease, called again and got another, and the command did not say so. Nor did it in four runs with peers that do not call again.

## The result at `74597fd`

At `74597fd` a second reader ran all 55 parts, 168 cases and 17 scenarios, once each.
**All parts and scenarios passed. Seven cases failed, and one of them was not expected to.**

| case | bug | what it showed |
| --- | --- | --- |
| `narrowing_paced_takeover` | **[207](bugs/flow/bug-207-restart-on-fallen-cards.md), new and open** | 53 sessions with a hold time of 3 s ended after a restart. The cause is not known. Further runs, to compare this program with `bc80388`, did not show it on either, and do not undo this result. |
| `FORM=unlike PREFIXES=1 UPDATES=40000 long_path_filter_restart` | 47 | Another peer's changes took over 30 s. The plain `FORM=unlike`, which failed before, passed. |
| `narrow_card`, also with `NODE=leader` | 81 | The node was not taken out. |
| `PAUSE=0 hoarding_loop` | 117 | A node held 509 MiB of its 256. The five other new cases of that bug passed. |
| `NICE=-10 loop_on_a_starved_node` | 118 | The node was taken out. |
| `slow_load` | 149 | The load took 8.08 s, for a target of 6. `kestrel`, which runs inside it, passed. |

The parts, the cases and all of `half-broken` ran eight at a time on four cores each, and twelve small scenarios on eight cores each. For some minutes the comparison for bug 207 shared those cores.
`kestrel`, `kestrel-kill`, `kestrel-midtable` and `kestrel-flap` each had the whole machine.

**Not checked at this commit:**

- `eighty-feeds`, for lack of time, and the long runs and variants below.
- The checks by hand: upgrades, the package, systemd and `make bench`. The tutorial is left to `make test`.
- The fixes of bugs 197, 199 and 201 to 206 have no case of their own here, nor have the latest changes for 191, 194, 196 and 200. This check shows only that the other checks pass with them.
- The open bugs that only unit tests and the simulator show. A pass here says nothing about them.

## The result at `bee826f`

At `bee826f` a second reader ran all 55 parts, 160 cases and 18 scenarios, once each.
**All passed but five cases of the open bugs 47, 81, 118 and 149,** which are expected to fail. No new bug showed.

- The parts, the cases and `half-broken` ran eight at a time on four cores each, with three quiet cases beside them at first. The other small scenarios had eight cores each.
- `kestrel`, `kestrel-kill`, `kestrel-midtable`, `kestrel-flap` and `eighty-feeds` each had the whole machine. `kestrel` ran inside `slow_load`: it passed, but its load took 7.93 s, for a target of 6.
- No client of `sleepers` had to call again, so its new excuse was not used.
- The other open bugs are shown by unit tests and the simulator, so a pass here says nothing about them. The checks by hand (upgrades, the package, systemd and `make bench`) were not run.

**After that only the fix of bug 196 changed the program,** at `d791e95`. The whole list has not run on it. These did, once each, and passed: the parts `door` and `half-dead`, all of `half-broken`, and the cases
`door_deaf_to_peers`, `door_flow`, `door_from_start`, `routed_port_deaf_to_peers`, `short_hold` and both of `statements silent_peers`.
The outside checker of Kestrel's size passed `maintenance-night` and `split-fabric` twice each, on 24 cores beside those runs. The slowest table took 17.0 s to converge. Only `split-fabric` lost sessions, as many as ever, where it cuts nodes off past the hold time.

## Long runs and variants, at `bc80388`

A second reader ran what had not run on this program, once each. **No promise was broken.** `soak` and `chaos` had four cores to themselves, and the rest shared four, up to three at a time.

| | |
| --- | --- |
| `soak`, whole and unchanged | Passed, with 105 million advertisements checked, and the latest route took under 0.3 s. Memory peaked at 143 MiB and kept to its limit of growth. That is above the 132 after [18 rounds](doubts.md), so it is not shown to have stopped rising. |
| `chaos`, seed 3, for 25 of its 60 minutes | Passed, with 411 million advertisements checked. The latest route took 0.9 s, and memory peaked at 125 MiB. |
| `make demo` in a fresh clone, `try-package.sh` | Passed. |
| `try-systemd.sh` | Without ROOT it could not run, as its own mount hid the tree that it had made. With that mended, and no check changed, it passed. |
| `try-upgrade.sh` | Passed from `bee826f` to this program, from this to `d175e22`, and back in both. |
| 39 variants of the cases of bugs 1 to 68 | Passed. Most had another number of nodes, from 3 to 9, and some another fault or victim. |
| The audit, with other seeds and 4 to 7 nodes | Passed: `paths` and `hidden`; `rules` and `flaps` under `routed`; `gap` and `half-dead` over IPv6; `storm` over IPv6 with a hold time of 3 s. |
| `meetings`, `overlaps` and `sleepers`, with other seeds and 4 to 7 nodes | Seven runs passed, and one is explained below. |
| `reimport`; with other seeds `roles` and `places`, and with TCP-MD5 `vpn`, `add-path`, `takeover` and `maintenance` | Passed. |
| The simulator's seeds 200000 to 209999 | Passed. |

Three random checks were written for this, and not kept. Each used the cases' `Load`, which holds the peers' record against P1 to P4. All passed, and so did 55 more rounds of them at `d175e22`.

- **Two faults at once,** on the leader and a source's owner, of 17 kinds, whole or partial: 220 rounds on 5 to 9 nodes, with three families and ADD-PATH, and 28 of them with a hold time of 3 s.
  The longest pause was 3.35 s, when the leader lost its large packets and another node died. P8 gives 3 s for the first of those alone.
- **A loss of power amid changes of configuration,** mostly after another fault and with one disk empty, old or corrupt: 57 rounds on 3 to 7 nodes. No confirmed change was lost.
- **`node add` and `node remove`** while the leader, the node that was asked, its subject or the power failed: 85 rounds on 3 to 7 nodes. What had succeeded stayed in force.

Four runs failed for reasons of their own.

- `BLOCKS=100 overlaps.py 7002 5 12` drew a change that changes nothing, and then a rollback, which rightly undid the change before. The check expects otherwise. A copy that never draws such a change passed with that seed. [The check is mended](changed-tests.md).
- `paths` over IPv6 lost 43 sessions to Cease 6/3 at its first `apply`, as the files that it writes have no IPv6 ranges.
- `export_leak_by_med` under `routed` applies what `config show` printed, which is refused for the uplink's hidden password (S19).
- The lab refuses to run `vpn` under `routed`.

The sections below are older. Where they call a finding open, that was so at the time; [the list of bugs](bugs.md) says what is open now.

## The result

All 55 parts were run once at commit `580cf2c`, with the mended `move` that is described below. Five labs ran side by side, at a load of 15 to 91 on 32 cores.
Nodes had one thread for routes in `three`, `hasty`, `paths`, `rules`, `storm`, `half-dead`, `gap`, `flaps`, `upkeep-five`, `tcp` and `ext`, and the lab's default in the others.
**54 passed, and `all-at-once` failed.** The trials sent 2.8 million UPDATEs, judged 207 million advertisements and compared 49,952 resent segments.
No promise was broken where nobody attacked. Under attack no honest session ended, no acknowledged route was lost and nothing stepped back.

One attack of `all-at-once` broke a promise in four of its five runs. In it peers grow without end, make prefixes come and go, and read nothing, beside a
flood of packets, while two nodes of five restart. These are findings 7 and 15, and both are **open**.

| run | honest tables were right after (P3: 30 s) | the peak of any node (P6: 320 MiB) |
| --- | --- | --- |
| the whole part, at `942ecb3` | 26.8 s | **327 MiB** |
| the whole part, at `580cf2c` | **not within 30 s** | 315 MiB |
| that attack alone | **not within 30 s** | 316 MiB |
| alone, with eight threads for five | 21.0 s | **336 MiB** |
| alone, at a load of 13 | 27.5 s | 301 MiB |
| for comparison, twice without the flood of packets, at that load | 0.6 and 1.0 s | 275 MiB |

Thirty parts had been run shortly before, at `942ecb3`, and two more failed there. `tcp` showed finding 16, which is mended. In `move`, a standby 55 ms away was
kept out of service as slow, as the guarantees now say it is. That probe keeps its 55 ms with `dead_after_ms = 180`, and runs at 50 ms with the default as well.
It passes narrowly: when a near node restarts beside the far one, the cluster takes 32 to 53 s to settle, of the 60 that are allowed.

The run before these, at `4d639f4`, had five failures. `attacks`, `planted`, `named-growth` and `resort` now pass. In `paths` and `ops` sources have since had
to be kept on their families when they change groups, as the lab's clients now have a third.

The probes can fail. On the program as it was before [the defects](defects.md) were mended, `hidden`, `rename`, `idle`, `access` and the first of `segment` do.

In the parts that passed, sessions ended only where they may: in the partitions of `sixteen`, in the part of `storm` in which majorities die,
and where peers hang up on purpose. The capture missed no frame.
The judge can fail: each of the first four records is forged in thirteen ways and that of `rules` in five, and it found them all.
`settled` was once run without waiting for the word, and `rivals` once with both nodes of the old two, which the
guarantees say is a rival. Both failed, as they should.

## What it found

Each is now a probe.

1. **A peer that reconnected stepped back (P4).** A new session was sent a shared table over a second old, and
   so got routes that it had already seen replaced. No fault was needed. Ten of ten runs in which clients came
   and went showed it, and none of thirty after the fix.
2. **A peer with hold time 0 that rebooted was locked out.** Each new connection lost the collision with the
   old one, which nothing probed.
3. **A route whose next hop was the service address was reflected,** against RFC 4271, section 6.3.
4. **A peer could have 1,025 paths to a prefix,** one more than the documents say, as path id 0 was not counted.
5. **A group that changed its place was briefly sent paths that were not ranked for it.** Export used the new place at once,
   before the shards had decided for it. Moved to a new place with the same costs as its old one, a client got the
   reflector's own choice for 41,343 of 100,000 prefixes, and then its old paths again. An ADD-PATH client that moved to a place
   with no such group lost its second path for 47,104. `rules` found it, and `place` showed that no fault was needed.
   Such a group now waits until every shard has been ranked for it.

These came with P6 and P7. The second, 7, is **open**.

6. **An update group went without its turn at export (P3, P6).** While attackers' routes went out to other groups, one node's honest clients were 86 s behind,
   though their policy rejects those routes. The same group on the other four nodes had no lag. It showed with one thread and with many.
7. **A node passes its memory budget (P6)** when routes are near their share and peers flood: 360 MiB of 320 at `e96da56`, in a flood of refreshes that follows other attacks.
   That attack now passes, but another reaches 336 MiB.
8. **Nobody paid for the time of best path (P1, P6).** Twelve peers, each changing a thousand paths to the same prefixes, made a bystander's hold timer expire. A faster
   sort moved that to a hundred peers: at `2ba2370`, over 20 sessions ended and a healthy node was taken out.
9. **Honest peers were closed for others' memory:** clients that were behind while many addresses left withdrawn prefixes, and sources that only churned.
10. **Honest peers were closed when many small attackers had filled the budget,** first from one range, and then with an entry each.
11. **4,000 sessions of a range took a node to 495 MiB of 256.**
12. **A blind stranger ended a session,** in 7.5 s by flooding its ports, and in 17 s by guessing a SYN cookie.
13. **An import policy ended sessions that `diff` had not named (P7),** as their routes outgrew the memory. And a configuration of 21 MB took two nodes out.
14. **Smaller:** another user's requests cut `dump mrt` short, and `cluster stop` just after a death sent that node's peers no Cease.

These came in the last run. The first, 15, is **open**.

15. **Honest clients that move during an attack fall over 30 s behind (P3).** Only those that had moved to the two restarted nodes lagged, with nothing waiting to be sent.
    Their group had no lag on the other three, and they caught up once the attack ended. It takes the flood of packets, and not a busy machine. With five threads, export shares
    its thread with that flood, but eight threads still needed 21 s. One lagging node held 1.8 million tombstones. The mechanism is not known.
16. **A stall undid a router's "too big".** The search for the path's MTU forgot the ICMP error after 0.6 s without an ACK, and went back to full segments.

## Where the guarantees say less than the promises

| promise | the exception | does it bite? |
| --- | --- | --- |
| P1 | A connection whose OPEN was not acknowledged may be lost | No: of 1,600 sessions made during faults, none that was established ended |
| P1 | A node that is out of service counts as dead; nodes must be connected each to each; the hold time must outlast the takeover | Not in `storm`, `half-dead` or `hasty` |
| P1 | A gateway that answers ARP and does not forward, or a node with no gateway, is not noticed | Not tried |
| P2 | A peer from which the backup is hidden keeps its route some 30 ms longer | It is a delay, and no gap |
| P3 | The machines must carry the load | It did, since an attacker can make the load: 6, 8 and 15 |
| P4 | A new peer may start from a table some seconds old | No peer stepped back |
| P5 | A machine whose clock stood still may speak for 1.2 s | Not tried: the lab cannot stop a clock |
| P6 | A flood on a session's own ports; a guessed cookie | Both did (12). What is left needs the sequence numbers, and was not tried |
| P6 | Only the configuration tells an honest table from an attack | It did across groups (10). Within one group it still holds, by design |
| P6 | A range that has done harm takes no new address, honest or not | Yes: after one attack, no address of that range got a session throughout the next |
| P6 | In a flood, new connections need several tries | Yes: up to three tries, and 23 s |
| P6 | An endless loop may have a starved node taken out | Once, in `planted` |
| P6 | A bug in export that no route causes ends its group's sessions; one outside the guarded stages ends the node | Not tried |
| P7 | A node without a majority exits after the longest hold time | No: with a hold time of 0 it stays |
| P7 | A cluster of one ends its sessions on SIGTERM, having named them only in its log | Not tried |
| P7 | `May end` names sessions that may well go on, so `apply` does not reset *just* those listed | Yes, but no session ends unnamed |

## Where the checker was wrong

The judge accused Stratus wrongly in three ways, all about a source whose session the cluster had given up
while it still wrote. It forgot blocks whose withdrawal was never ACKed; it applied the loss to earlier
comparisons of tables; and it took the first withdrawal in order for the earliest in time. A second reader
found the corrected judge too lenient, as a loss could be dated before its fault, and that was tightened.
The capture also mistook a reused port for one connection, and two forgeries were sometimes no forgery.
The first `rivals` counted a `[[node]]` in a comment as a sixth node.

The second reader found it too lenient in six ways, none of which had hidden anything. Sessions were allowed to end when a
minority of one or two was cut off, which cannot take all three copies. A minority was only forbidden UPDATEs, where the
guarantees promise silence. Nothing showed that the comparisons of resent bytes, and of one client's order with another's, could
fail, or that the capture had seen anything. The death in mid-message did not insist on its ACK. The probe of `send_hold_time`
would have passed had the takeover lost the session. And only one probe looked for a panic.

The third reader compared the checks before and after the judge was split up to learn rules and ADD-PATH. With one version of the rules
and one path it gives the same verdicts, and the old trials have the same rates, times and seeds. Three probes did change. Those for
collisions and IGP costs had come to wait 0.2 s before their 30 s began, and the ADD-PATH probe's listener to offer only to receive.
All three are as they were again, and `tcp`, `ops`, `ext` and `place` were then run once more at 30cd978, and passed.

Three of the probes for P6 and P7 were wrong when first run. One added three nodes to two at once, which the documents refuse. One waited for a node that had rightly left.
One gave a slow client 30 s, and then two tables' worth of routes, for its End-of-RIB, where no limit is promised: it comes after three, and the probe gives up at five, or after 30 s without an UPDATE.
A fourth, `spread`, is right and still fails: 96 peers numbered 251 apart [share a slot](slot-hash.md), and so a node. That case was dropped for a while, and is back. Two were too lenient: an attack passed although none of its attackers got a session,
and a removed node's password was sought only on its disk, so that the old program passed.

## The run that stepped back

One `storm` with seed 7, before the first fix above and before the third correction of the judge, reported 116 steps back, the
first of them at the very start of a session. The judge printed no timeline, and the record is gone. We doubted that the first
finding explained it, because we thought of that as a fault of the first table alone.

It is not. A session that joins a cached table goes on through the cached passes after it, one by one, and the judge does not
lower a prefix's floor when it is stepped back. So that one fault gives steps back from the very start of a session until well
after its End-of-RIB. `a_peer_that_returns_is_given_no_pass_from_before_its_last_session` shows both with the fix left out, and none with it.

Nothing else can make a session *begin* with old routes. A first pass holds only entries as they were at its end, so that end
would have to lie before something that the peer's last session was sent.

- If the slot has the same owner, that session's end committed before the new one was established, and reset the slot's floor. No pass that ends below the floor is joined.
- If it has another, that one serves nothing until its table has reached the entry that gave it the slot. The former owner followed that entry before it applied any later one.
- If the table has been copied afresh, the cached passes went with the old one.
- If the cluster has lost its memory, the table fills again in any order, as the guarantees say. A storm may do that, and the judge's third mistake was about just those lost sessions.

The simulator holds every peer to the log itself, from one session to the next. Nothing like that run showed in 85 further storms, on three
to nine nodes. If it comes again, the judge now prints all that was sent about the prefix.

## The exact export, attacked

Somebody who had not written it read its source and tried it on real processes, on builds from just before and after 55c3dcd4. The four cores were overloaded,
so hold times were 30 or 60 s, and no delay was judged.

| what | runs | result |
| --- | --- | --- |
| `history.py`, fresh seeds, `STRICT=ids` | 24 | 22 passed, and counted no repeat and no needless withdrawal. Two failed under a judge that did not yet know of bug 478's change. |
| `output_is_exact.py`: IPv4 and VPNv4, stalled and slow clients, each node failing in turn, policy, refreshes, returns under other origins and targets, ADD-PATH with shared next hops, hidden backups | 24 | Four failed with the signs of the first find. The six after its fix passed. f675947c fails it, with 10,000 repeats and as many needless withdrawals. |
| Shedding and fast churn with `budget_mib = 256`, most with kills | 8 | No prompt client got a needless UPDATE. |
| Clients that stall in mid-table before each of 14 kinds of change, and then a fault of each node | 1 | Exact. |

It found four things.

1. A client that had stalled during a change of policy got its table again once more than 20 further changes had come, at any budget. The table recalled its shards' statements for 20 versions. Mended by 47bf83de.
2. When all three copies of a session returned from a pause of 6 s, in which more had passed than the log keeps, the prompt client got a Cease. The fresh Loc-RIB lacked what it held. f675947c kept the session.
3. [Bug 504](bugs/memory/bug-504-death-sheds-a-stalled-client.md): a death takes room from stalled clients.
4. In `reviews_freeze_slow_clients.py` the last client is right after 33, 17 and 15 s, and under f675947c after 4.3 and 2.4 s, taken in turns. Beside other labs it took 89 s. The case allows 30. The cause was not sought.

A move between route distinguishers leaves no gap, unless the routes' target had changed before: then a prompt client lacked 883 of 6,000 prefixes for a time. Nothing promises that, and under f675947c it was over 2,000 either way.

Not tried: the other families, more than seven nodes, P5 beyond brief partitions, clients that are given up for memory, and quarantined paths.

## Families, answers and the interface

Tried on three real nodes, by a reader who had written none of it. The scripts were not kept, except as the tests of the bugs.

| what | result |
| --- | --- |
| The first routes of each of the 15 families beside unicast, during a change of policy, a kill or a node's return | All arrived unchanged, with and without ADD-PATH. So did a graceful restart in all of them. |
| An OPEN with 17 families, ADD-PATH and graceful restart, in the extended form | It is accepted. Ours has 238 bytes after its header, so it never needs that form. |
| Flowspec rules of 238 to 4,097 bytes, ten malformed or unknown routes, `max_prefixes_in`, `add_path.families` | As documented. |
| One label without its bottom-of-stack bit | `ipv4-labelled:11.1.3.0/24` is read as a default route with two labels, which has the same bytes. RFC 8277 says to ignore the bit, but such a stack is valid under RFC 3107. It is left so, and documented. |
| `config diff`, the loss guard, `why` and `show route --to`, against ten peers' tables, over 35 random changes in six families, with ADD-PATH, a location, eBGP, and a paused or dead node | [Bug 541](bugs/previews/bug-541-preview-keeps-old-costs-in-aigp.md). The preview also counts no change where a peer only gains or loses an identical copy of a path. Few changes lost enough to be refused. |
| Markup and quotes in the names of policies and terms, and in a description | They stay text on the page and in the metrics. The commands print a name's control characters as they are. The page's link to a flowspec rule with `@` did not load again, which is mended. |
| MACs changed back and forth, and swapped, under churn, with the leader or another node killed or paused, also under `routed` | No session or route was lost. |
| A signed IPv6 peer's fragments, through takeovers | [Bug 540](bugs/ingress/bug-540-ipv6-fragments-are-misread.md). Since the fix it holds with one door, three, and under `routed`. |

Not tried: merged frames, a real bond, service families at scale in the preview, and searches by attribute.

**Gaps in a MAC's move** remain with the exact export. A black-box checker with 36 PEs found no other fault, and no gap in its one run without a kill. With a kill, clients had 10 to 60 gaps among 13,376 changes:

| build | runs with gaps |
| --- | --- |
| as it is | 4 of 5 |
| no withdrawal is proposed while changed routes wait for their turn, which was the first guess | 3 of 8 |
| nor while a shard waits for its review, or is under it | 0 of 11 |

So the cause lies in `PathTable::decide`, and not in export. A new owner reviews a shard in slices, in no useful order. The old route's barrier can end, and its withdrawal go out, before the new route's slice
has been decided. The last build is no fix, as steady input would keep all withdrawals away. A withdrawal should wait only for what its own shard had queued, or had yet to review, when its barrier ended. That is the fix of [bug 570](bugs/export/bug-570-withdrawal-overtakes-a-moved-mac.md).

## The audit after the exact export

It ran at bc4291df, beside the tests and other labs, and was stopped with some parts to go.

| parts | result |
| --- | --- |
| `three`, `five`, `six`, `sixteen`, `floods`, `floods-routed`, and 25 of the second lab's 27 | passed |
| `attacks`, `all-at-once` | failed: [bug 497](bugs/sessions/bug-497-growers-get-bystanders-closed.md) |
| `paths`, `ops` | failed, as the audit copied half of a list that the open lab's file had spread over several lines. It is one line again |
| `storm` | failed, as it emptied three disks of five, [which it no longer does](changed-tests.md) |
| the first lab's parts from `settled` on, and the third's from `planted` on | no result |

## RT-constrain, restarts, BFD and import

Tried with scripted peers, by a tester who had written none of it, at 2ca69b93, 102ef613 and 686e4b13. Three nodes, or five in three runs, shared four cores with other labs, so few delays were judged.

| what is promised | what was tried | result |
| --- | --- | --- |
| A PE holds exactly what its memberships match, and is sent only the difference. End-of-RIB and the end of a refresh follow its routes. `show peer` counts what it holds. | `memberships_at_random.py`: 18 seeds, 350 rounds, 42,000 changes of membership, 405 of policy, 162 faults and 8.2 million judged routes, in VPNv4, EVPN, MVPN, VPLS and VPN flowspec. It has stalls, ADD-PATH, refreshes and restarting PEs, and 13 seeds had `accept_own`. | Nothing. The control fails. |
| No peer harms another. | One run: four PEs with 49,000 memberships each made 32,000 changes in 20 s, through a kill. Some routes had 300 targets. | No session ended. Bystanders' changes paused for up to 0.8 s before the kill, with no control to compare. |
| After a blackout, clients get nothing until the known peers' tables are whole. | `restart_promises.py deferral` and `constrained`: 21 runs, with five kinds of outage, a second blackout, rolling restarts, a refresh, a flapping feed, three ways to stop waiting, and a kill, drain or change as the wait ends. | Bugs 610 and 611. Three disks that were emptied in turn also ended the wait. |
| Long-lived routes are marked, rank last, and go on time. The N bit keeps routes. | `long_lived` and `notified`: 12 runs, most with 60,000 prefixes and ADD-PATH. | Bugs 612 and 615. |
| No fault of one node fails a live peer's BFD, and dead peers are found. | `bfd_promises.py`: over 40 runs, multihop on both IP versions, with nine kinds of thread frozen, ten other faults, new timers, AdminDown, the C bit, changed keys and blackouts. | [Bug 616](bugs/bfd/bug-616-slow-rack-fails-bfd.md). Dead peers' routes went in 0.3 to 0.4 s, or up to 1.6 s if a node died with them. |
| Our default route replaces the table's, and gives way without a gap. | `default_route_at_random.py`: 4 seeds and 52 rounds, each with a fault and three changes of single peers' keys. | Nothing. |
| `doctor` ends no session. | Over 80 calls under churn: three at once, during kills, pauses and drains, with three doors and under `routed`. | Nothing. |
| `import` translates a statement exactly, or lists it. | Four files, written after reading the readers for FRR and Junos. | Bugs [613](bugs/import/bug-613-import-drops-what-follows-srv6.md) and [614](bugs/import/bug-614-imported-limit-counts-more.md). |

| bug | what peers saw |
| --- | --- |
| 610 | A core reflector returned first, was asked for no target, and ended an empty table. The PE that came next got End-of-RIB ahead of all 100 of its routes. |
| 611 | All links to the peers were cut for 5.2 s while a feed without graceful restart was sending. The client got End-of-RIB with 59,000 of 60,000 routes to come. |
| 612 | A change removed the last `long_lived_stale_time`. A client without the capability was sent 40,000 dead routes, half of them in place of live ones. |
| 615 | Routes to which import policy had added NO_LLGR were kept as long-lived, against RFC 9494 section 4.2. |

At ea96baaa all listed cases of these scripts pass but that of bug 616, and `import` lists what it had skipped. Three alarms were the model's own mistakes: it ordered two sources' streams, expected `accept_own` in MVPN, and wrote one policy wrongly.

Not tried: real routers, but for FRR under `import`; tables of over 60,000 prefixes; small budgets with filters; memberships between two clusters; single-hop BFD, its floods, and more than 22 peers with it; peers' own passwords; `compare` and `audit`.

## Streams, standby shards, signatures, sites and suspension

A tester who wrote none of these ran them on four busy cores, on builds from 2ca69b93 to b3cefe5d.

| promise | how it was checked |
| --- | --- |
| P1, I2: no session ends, and no byte differs | Each peer's own session, and a capture that compares all that is sent twice |
| P2, I7, I8: nothing acknowledged is lost, and no gap opens | A prefix with a standing path is never withdrawn. After the faults the best paths are withdrawn two or three times over, so hidden ones must appear |
| P3: exact tables within 30 s | A model of one reflector, and every attribute's flags and value against what was sent |
| P4: no step back | Each path has a version. The referee also looks for one order of racing sources |
| The exact export | No repeat, no withdrawal of what a peer lacks, no route of its own, and no early or missing end marker |
| Every signature is right | The peers' kernel counts wrong and missing ones |
| `cluster stop` and SIGTERM end every session | A Cease for each prompt reader, or a reset where there is no majority |
| P6: bystanders keep P3 beside floods | The time of their changes, against 3a013fcf |

| runs | result |
| --- | --- |
| `crowd_is_exact.py`, 32 runs: 455 faults that hit 1,398 members of streams, 103 suspensions, 248 changes of policy, 806 reconnections, 1,727 refreshes, 18 million routes and 2.4 MB of resent bytes. 15 runs were signed, 15 had clients that stalled through all restarts, three had 20 ms between zones, and three the SACK prompt | No breach. Four runs complained by the checker's fault, two of them a round early: it took a KEEPALIVE in flight for unfinished work. A falsified attribute, table and capture each made it fail |
| One more, on starved cores | [Bug 622](bugs/health/bug-622-starting-node-fills-a-mailbox.md) |
| The referee, four runs: 60 clients with a hold time of 3 s through double takeovers; promotions amid import changes, resets and handovers; and floods of a million paths through deaths, with and without 20 ms between zones | No breach |
| `history.py`, three seeds with graceful restarts; `output_is_exact.py`, two | No breach |
| `signed_join.py`, six runs: 60 clients on both IP versions, keys of 1 to 80 bytes, an MSS of 536 or 1,001 | Every table was whole, and every client got its Cease |
| `cluster stop` without a majority, under churn | [Bug 621](bugs/maintenance/bug-621-stop-misses-members.md). With two deaths 100 ms apart, 3a013fcf once left 9 of 34 peers too, which three runs of the new build did not |
| 20 to 100 costly floods | [Bug 620](bugs/flow/bug-620-many-costly-floods.md) |

The three bugs' cases pass since their fixes.

Not tried: small memory budgets, and so the dropping of standbys or many streams in little room; a release from the quarantine; suspension with BFD; a change of MTU or MAC in a signed join; more than five nodes.
P5 was not checked. Nothing counted whether old values were transferred or floods postponed, though the loads were built for that.

## Postponed floods, and the log between far zones

Tried with scripted peers, by a tester who had written none of it, at e5c12c6a. The control for floods was ea96baaa, which postponed nothing, and 28 of the faults between zones also ran there. Up to five labs shared four cores, so the times are rough.

| what is promised | what was tried | result |
| --- | --- | --- |
| A backup that was acknowledged before the primary went leaves no gap, nor does a MAC address that moves. P1 to P4 hold in floods. | `floods_keep_promises.py`: 16 rounds, 223 tables of 90,000 or 180,000 prefixes handed over with 100 or 200 MAC moves each, and 105 million judged routes. It had 6 kills, 3 pauses, 2 partitions, 2 slow links and 3 changes of import policy, on three nodes or on five in three zones. | Nothing. The control fails. |
| Floods keep no route waiting for ever. | In those rounds, for up to 40 s: a quiet peer's changes inside the flood, a session's end, and a flooder's own single changes. | The first took up to 1.8 s, and the second 2.2 s. The last took up to 9.5 s from their ACK between zones, and 6.1 s on three nodes, where the control took 0.2 s. |
| End-of-RIB follows all that was saved before the session began. | A client joined in each round. Then `end_of_rib_passes_postponed_routes.py`, also after blackouts. | Bugs [630](bugs/restart/bug-630-end-of-rib-passes-postponed-routes.md) and [631](bugs/restart/bug-631-flood-prolongs-a-restart.md), both regressions. Postponing was taken out. |
| Where followers count commits, no client steps back, one order explains all, and no answer is older than what a client has seen. | `far_zones_keep_one_order.py`: 53 faults of the leader or its zone, of 13 kinds, on 3, 5, 6 and 7 nodes. In 17 the leader heard all 30 ms late. It judged 770,000 routes and 39,000 answers of `/v1/routes`. | Nothing. The longest pause was 0.9 s. The control for stale answers fails; the check of one order has none. |

At b91ab5c5, without postponing, the four listed cases of both bugs pass, and a flooder's single changes take 0.3 s at most. Three alarms were the model's own mistakes: a wrong hold time, a prefix that a new policy refused, and a version that may be skipped.

One doubt is left, seen at both commits. After a blackout, a new peer that floods changes without a pause and sends no End-of-RIB kept clients waiting for the 30 s that were watched, although its table did not grow. With two changes a second the wait ended after 5 s, as documented.

Not tried: IPv6 and ADD-PATH in floods; small memory budgets; export policies; which node sent a segment, so P5 was judged only by what clients held; changes of the roster between zones; real routers.
