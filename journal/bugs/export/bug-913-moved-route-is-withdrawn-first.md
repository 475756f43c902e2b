# Bug 913: a route that moves to another PE is withdrawn from a slow client first

**Mended in export. Open for VPN prefixes whose withdrawal is decided first.** **Found** by a tester of the documented caveats.

**Seen.** A client at 60 KB/s had no route in thousands of 12,000 MAC moves, for up to 3 s.

**Cause.** Announcements precede withdrawals only within a home. That came from a route's lowest target, which can differ between two PEs.

**Fix.** Export [defers a withdrawal](../../withdrawal-order.md) until the peer has its replacement. The first fix, below, has been deleted.

**First fix.** A route that appears takes the home of the route that it may replace. Each node indexes the live MACs by their key without the distinguisher, and by target, which MACs need not share (`loc_rib/siblings.rs`).
The shard's owner looks there, and names the home in its batch (`select/homes.rs`). So nodes need not agree on the index, and no message changes.
The case then had no gap in 12,000 MAC moves.
Commit 4809f7c8 indexed prefixes too, and 120,000 moves had no gap. That was undone, as it took other VPNs' routes for siblings (bugs 1361 and 1362), and with eight targets a route a third fewer routes fitted the budget.

**Prefixes** now follow a narrower rule: routes to one prefix that have the same lowest target share a home, whatever their past.
The index has only the *displaced* routes, which lie outside the home of their present lowest target, so an ordinary table costs it no memory. One with all the same targets wins.
`HOW=changed` then had no gap in 60,000 moves, and the cases of bugs 1361 and 1362 still pass.

No placement serves the rest. In `HOW=differs`, a second route to the prefix appears that shares only its higher target. So it does in bug 1362, where it is another VPN's and must not be followed.
Only the later withdrawal tells them apart, and by then both routes have their positions. A fix must order the steps of export instead.

| other option, on paper | why not |
| --- | --- |
| Send a span of the log's withdrawals after all its announcements | A view would need two indexes, and withdrawals would wait for a whole round. |
| Bring a sibling's place up to date before each withdrawal | Each takes two of a peer's 512 ranges, and a step that no other peer shares. |
| Send all homes that depend on each other in one offer, the withdrawals last | With site targets that is the whole backlog, and small changes would wait behind it (bug 902). |
| Place by the key alone, or beside any route to that prefix | VPNs that use the same addresses would share a home, and every RT-constrain filter would search all of it. |

**Cost.** 13 to 30 bytes on each node for each target of a MAC, up to eight targets, and twice that for a displaced prefix. That counts as route memory, but is charged to no peer. Applying a change reads the targets of both decisions. Neither was timed.

**It left** two routes apart, and a slow client with the gap:

- if both appear within one commit of the log, or the new one is decided after the old one's withdrawal, which only EVPN rules out;
- if 16 routes to the prefix share the target, or 16 to the MAC exist and it keeps no target;
- if they are prefixes with different lowest targets, or another tenant's route to that MAC shares as many targets.

**Still open.** A VPN prefix's shard depends on its route distinguisher, so the log itself can have the withdrawal first. No export can mend that.
With equal targets and nodes killed, a prompt client had 200 gaps in 60,800 moves, in one run of three. On overloaded cores it also shows without a failover. `FAMILY=vpn CONTROL=1 KILL=1 routes_keep_moving.py` is expected to fail. See also [bug 1910](bug-1910-no-order-under-a-new-policy.md).

**A second attempt** measured [sharding by the prefix alone](../../../experiments/vpn-shards-by-prefix.patch), which puts both routes into one shard, as for MACs. It was not kept.
An UPDATE's routes then go to as many shards as it has prefixes, each with its own copy of the attributes. These are one run each of `services --clients 600`, with one program and a switch, on four cores that it fills:

| phase | by route distinguisher: time; processor, s | by prefix alone |
| --- | --- | --- |
| `connect` | 39.1; 131 | 51.9; 168 |
| `burst` | 19.0; 58 | 25.4; 80 |
| `pe-dies` | 0.87; 2.9 | 2.17; 6.0 |
| `pe-returns` | 1.31; 4.3 | 2.24; 7.0 |

So a dead PE's routes would stay over twice as long, to close a gap that needs a failover or overload. Blocks of neighbouring prefixes would cost less, but VPNs reuse addresses, and peers that crowd a shard are closed.
What is left to try is a barrier between the shards' owners: a VPN withdrawal waits until each has committed the announcements that were acknowledged before it.

**Test.** `export/tests/moves.rs`, `moved_route_is_withdrawn_first.py` and `routes_keep_moving.py`.
