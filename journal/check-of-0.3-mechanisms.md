# A second reader's attack on 0.3's new mechanisms

Its author wrote none of them. It read the product's changes since f786a859, but for the new packet code (bonds, netlink, MLD), and ran real processes on four to eight shared cores.
**It found no wrong route, loss or lost session, and one cost under overload.** [The changed tests](changed-tests.md#for-030) have their verdicts.

## What was run

The first build (62dc72a3) lacked [running ahead](running-ahead.md), and the second (972fe69f) had it. Neither had the later fixes of pacing and of bug 2700.

| mechanism | attack | runs | result |
| --- | --- | --- | --- |
| Shared export, and `software` | The new `software_at_random.py`: 48 groups, on 1 to 8 threads, through changes, deaths, drains and hand-overs. Those to 4833e38c and back named no software. | 5 on the first build | Right. Its control fails. |
| The same, with changes that run ahead | `CALM=1`: slow readers, refreshes and routes that move | 5 on the second | Right. `perf` showed the matrix, the defects and `send_positions` at work. |
| Export as a whole | Fresh seeds of eight older searches | 11 on the first, 3 on the second | Right |
| A change of `software` | Five changes beside RT-constrain and ADD-PATH, and two hand-overs to 4833e38c | 1 | Sessions were reset only where the families changed. 4833e38c refuses any file with the key, and the sessions stay. |
| The failure detector | The new `lost_heartbeats_keep_promises.py`: only UDP is lost, each way, for good or for 0.7 s at a time | 12 faults on the first, with 3 and 5 nodes | A node was taken out each time. The longest pause was 0.29 s, and 0.32 with 4833e38c. |
| BFD and sessions | Five rows of `bfd_promises.py`, and the new `real_routers_reconnect_with_bfd.py` with BIRD and FRR | 26 rounds on the second | No router lost a further session. |

The heartbeats' case at first failed on both programs for the log's error "UDP is blocked", which is the right diagnosis. It now looks only for panics, and drops only the nodes' own port. In that form it passes on 49e7b8d3, which has both later fixes.
The VPN Adj-RIB-In's two maps and the filter's summary were read, and not attacked by themselves.

## Copies, drains and floods under churn

Four nodes shared four cores with the lab. Clients had ADD-PATH, and three in ten read slowly. A node died and returned, and then another was drained. The programs are 454c960a and 4833e38c, with LTO.

- **Late routes:** 60 clients, 12 policies, 8 locations, 500,000 paths, and 8,000 changes a second for 25 s. One run each.
- **Overload:** 90 clients, 30 policies, 20 locations, 900,000 paths, and 40,000 changes a second for 30 s. Two runs each, the second without the drain.

| | late routes: new | 4833e38c | overload: new | 4833e38c |
| --- | --- | --- | --- | --- |
| copies restored, s | 6.3 | 7.1 | **29, 29** | 20, 19 |
| drain, s | 5.1 | 5.1 | **17** | 11 |
| takeover, s | 0.20 | 0.38 | **6.8, 8.6** | 4.4, 1.8 |
| longest pause, s | 0.32 | 0.36 | **10.5, 8.4** | 4.5, 3.2 |
| a node's peak, MiB | 206 | 200 | **584, 503** | 343, 285 |
| the death's phase converged, s | 25 | 25 | 50, 52 | 66, 61 |

Every run kept every promise. Under overload the new program gets through the input sooner, and pays with longer pauses, more memory and later redundancy. Copies give way by design.
We guess that the rest is churn running ahead of export, as in bug 1901, but did not trace it.

**Whether that bug's fix (5bf8870e) mends it is not known.** The one run with it was ended by our time limit, and its load took 33 s where 9 was usual.
Three more loads took 13.9 and 15.5 s with the fix and 13.6 without, each with twice the usual processor time. So the machine had slowed, and the 33 s are unexplained.
