# An export that knows what each peer holds

## The problem

A [cursor](export.md) only roughly said what a peer held. A pass that left an entry out blurred it, and deferred lists, closing passes, reviews, marks and tombstones made up for that.
By their journalled causes, 50 of our first 456 bugs came from it: 28 from blurred cursors, 11 from deferred lists and 11 from tombstones. Plans and cached passes caused eight more.
With 300 policies, a load sent 12 million routes and up to 443 million withdrawals of routes that no client had.

## The options

| | why not, or why |
| --- | --- |
| A bitmap of peers for each route | Two bits for 4M routes and 1,200 peers take 1.2 GB, and 25 GB for 20M and 5,000, on each of three nodes. Old attributes are pinned just the same. On paper. |
| Versions of the table, by range of prefixes | It packs badly: 1.77 times a perfect table. Pins agreed across the cluster bring back bugs 100, 110 and 203. |
| Versions in the order of attributes, or a persistent tree | The target must stay frozen. Slow peers get old routes, each needs a plan, and new rules in mid-pass need nested passes. On paper. |
| **Ranges of fixed positions, each with a view** | A position comes from the origin AS or route target with which the route appeared. Output is one operation: send the difference between a range's view and the present. |

On a real feed of 577,706 prefixes, positions by origin AS take 1.000 times the perfectly packed size, 1.05 with 1% misplaced and 1.23 with 5%. By a hash of the prefix it is 4.61.

A withdrawal that waits for its proof (I8) needs no list. An unproven decision keeps its predecessors as fallbacks, and a peer is due the newest that it may see.
The last proven decision alone will not do: after proven A, sent B and hidden C, the peer would step back to A.

[The prototype](../experiments/exact-export-prototype.patch) had a stand-in for policy and one shard. It is kept for what we have not built: a filter of route targets after shared encoding, and an index from targets to pages.
With those, 12 PEs connected to 4.1M VPN routes in 0.42 s instead of 3.7, and a new target of 16,000 routes took 2.3 ms instead of 680. Its search passed 200,000 runs.
It also showed the price. A hundred peers that stalled through a minute of churn pinned 1,278 MB, or 517 with shedding, where cursors took 250.

## What the product does otherwise

**A route that returns under another origin.** The prototype worked out for each peer by which of two rows it held such a route. All three bugs that its search found were there, and 100,000 such routes cost 75 laggards 9.7 s.
Now they are withdrawn from their old positions before anything newer is sent, in chunks that peers share. The route really was gone, so I8 allows it. Real churn had 3 such returns in 34,326 events.

**Whom a message is for.** Without filters, only the source of all newer paths can be due a fallback. So a message is for all but four peers at most, or for only those (`audience.rs`), and no test is left for the time of sending.

**Peers follow each other.** We took it that peers at one place share their steps. They do only if they ask before the page changes again, which under churn is milliseconds. Each then gets a view of its own, and shares nothing
until it has caught up. With 120 slow clients a byte of changes cost 5.2 times as much as one of a first table (`slow_clients_are_encoded_alone`, which allows 3). The prototype's benchmarks served all peers at one instant, and hid that.

| | |
| --- | --- |
| One chunk for many old views, with a section for each | It helps once the table is quiet, and not under churn. Not built. |
| **A peer may take another's step, and with it that step's index** | Peers that have had the same view keep it. Standbys must know that index, so the floor trails by 2 s while some peer has a backlog. |

A step is not followed across a change of the configuration, in a refresh, past a move, or to an index from before this node served the session.
For the same reason small changes overtake a backlog only while the table is calm. At 80,000 a second, keeping the sent ranges fresh would give every peer views of its own.

**End-of-RIB among changing rules.** The prototype sent it once every range was under the present rules. A peer whose round takes longer than the rules last would never get it, which is bugs 341 and 420 again.
A marker only takes away what was not sent. So once a range is two changes behind, each pair of rules is compared over the present table, once for all peers, and the marker waits only for pages in which a route is revealed.
That is 100 lines, where the old reviews had 415 and needed the history.

**Cutting a step.** A step over 512 KiB is cut by position. Inside one origin, each part needs nearly every attribute set again. 60,000 prefixes in 2,000 long sets were cut until they took 36,000 UPDATEs
(`closing_pass_stays_in_a_crowded_shard`). Such a step may now be up to eight times as long.

**The quarantine.** A page with a quarantined path waits, and nothing is skipped (bug 437). An old value with one counts as shed, as it must not be read again.

## What the search found

`rib/export/tests/search` decodes every message, and holds it against a plain Adj-RIB-Out, through real policies, overlapping versions, ADD-PATH, locations, refreshes, shedding, the quarantine and takeovers.

- A new owner's table could be level with a view while its configuration was not. It took the view's rules for lost, and sent repeats. It now waits.
- Finding a cut could use up a step's work, and the cut was void by the next step. The peer never got on.
- One family's small changes could leave no room for another's moved routes, which kept its End-of-RIB away.

It also caught each of nine faults that we planted: no fallbacks, a refresh of only changes, a new label taken for no change, one rendering for two sets of rules, withdrawals first,
moves ignored, and a step followed past a move, past a change of the rules, or beyond the peer's range. It missed two of the last three until its peers came in pairs with equal rules.
The search did not find the faults of sharing, of markers and of packing above. Older cases did, and reading those.

## Measured

`export_bench`, 1.1M prefixes and 75 clients, in ns for each prefix. These are single runs on a machine with a load average of 60, from before peers followed each other, so only large ratios mean anything.
The new figures for changes include their proofs, which the old benchmark left out.

| | cursors | views |
| --- | --- | --- |
| full table, and its bytes | 231; 19.0 MB | 168; 19.0 MB |
| full table for an eBGP group | 222; 18.5 MB | 221; 18.5 MB |
| flap of 900,000 | 304; 15.7 MB | 251; 15.7 MB |
| 300 changes at a time | 892 | 1,653 |
| longest step of a full table | 1.3 ms | 3.4 ms |

Small changes cost nearly twice as much, as each route is looked at again when its proof drops its fallback. The profile is flat. Fifty update groups were not timed.

## Limits

- If changes of export keep letting more routes through than a peer reads and one offer holds, its table is never whole, and it gets no End-of-RIB (bug 373).
- An origin with over 32,768 routes lies in several pages, and each has its own UPDATEs.
- A live route that changes its origin keeps its position. About 2% of those would break the packing target of 1.1.
- Peers that fell behind from different views share no steps until they have caught up, unless they are [many](merging-views.md). Nor do those that are over 2 s apart under churn.
- A prefix that moves between RDs is announced before it is withdrawn only if both routes have one home, so not if its target has changed since it appeared.
- The paths of one route are never divided, so one step can be 64 paths of 64 KiB.

## The rules in full, at ff4447b3

A peer that keeps up has one range. One that does not gets several, as each pass brings only some positions to the present view.
The oldest range goes first. So one round reaches every route, however fast they change, and what came and went meanwhile costs nothing.

- **Small changes overtake** a backlog (`rib/export/pull.rs`): those of another family, urgent routes, and any route while its table has had at most 2,048 changes in the last second or two, and no more than fit the peer's step.
- **Steps are sized to the reader** (`node/exporting/offer_size.rs`): what it reads in half a second, or its even share of the budget if that is more. So peers that share nothing still fit the budget.
- **Peers follow each other.** For 2 s a peer may take the chunk that another was sent from the same view, and with it that chunk's index. Peers that fell behind together so keep sharing under churn.
- **Many views merge** (`rib/export/merging.rs`). In a page that is pinned at 16 indexes, a peer is brought to a slightly later one, and in the same step shares what others are sent from there.
  Up to a quarter of its changes can so be sent and replaced at once. When the table has calmed, all such peers go through it together, by position.
- **New export rules** change the present view, and a **refresh** marks every view stale. Either may begin in the middle of anything.
  What two sets of rules change in a page is worked out once for all peers (`rib/export/rule_change.rs`).
- **End-of-RIB** and the end of a refresh follow once every range has been sent under the present rules. If those change twice in one round, they wait only for the routes that former rules hid (`rib/export/reveal.rs`).
- **Positions** (`rib/loc_rib`). A route's *home* is a hash of its lowest route target, or else its origin AS, as of when it appeared. So routes with equal attributes lie together, and any
  range packs well. A hash of the key gives the order within a home. A *page* is some thousands of neighbouring routes, and each node cuts its own.
- **A prefix that returns under another home** is a new route. A peer that still holds the old one is sent its withdrawal before anything newer.
- **Old values.** Each page of the table has an undo log, which keeps the values that pins name. A peer pins one table at most.

Each node decides alone what to keep (`node/exporting/retention.rs`), from the sessions that it owns or copies. Its table may be ahead of a slot's journal, so twice a second the
owner journals a floor (`sessions/slot/floor.rs`), and a node keeps every change from its lowest floor on. A joiner fetches the old values and the old configurations that its
sessions name from their owners, many ranges at a time, and counts as a standby only after that (`exporting/transfer.rs`).

When old values pass [their budget](../docs/configuration.md#memory), those of stalled peers are *shed*: only the keys are kept, and the peer is later sent each of those routes or its withdrawal.
If those of peers that keep reading fill it, floods wait until half is free (`exporting/overflow.rs`), and a range whose sessions come and go takes no new address. Peers whose own windows or links hold them back then count as stalled, and are not waited for. While joiners have to fetch such values, floods wait from a quarter of it on.
The table knows which views it can answer for. A session whose view it has had to forget gets a Cease, and never a guess.
