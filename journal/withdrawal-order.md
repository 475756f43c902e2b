# The order of withdrawals

## The problem

A prefix or MAC that moves between PEs changes its route distinguisher, so it is two routes: one announced, one withdrawn. A client that gets the withdrawal first has no route for a while.

Export put announcements first only within a step. So a new route was *placed* beside the one that it might replace, by an index of siblings and their votes.
But a returning route must also lie where it lay (bugs 903 and 1582), and only a PE's import policy says which routes replace each other. Each rule broke another case:
bugs 913, 1360, 1361, 1362, 1410, 1511, 1582, 1690 and 1770. The last broke I8 for a *prompt* PE in `services`.

One box does no better. These are one run each, with send buffers of 64 KiB:

| | BIRD 2.0.12 | FRR 8.4 | GoBGP 3.10 |
| --- | --- | --- | --- |
| gaps in 30,000 VPN moves, prompt client | 1,500 | 26,500 | 29,250 |
| the same, slow client | 26,500 | 19,750 | 18,500 |
| withdrawals of 4,000 routes that are back | 0 | 4,000 | 4,000 |

## The rule

> A peer loses no route before it has all the routes that the table had at that moment.

One step over the whole table does that by putting its announcements first. Any shorter step over a page with withdrawals goes to a fixed *target* index, and defers the withdrawals.
They follow once every range has reached the target. A view has one more index for that, which is journalled and pinned like the first. Placement keeps one job: a route returns to its former home.

A hand-over carries no such view. The old cluster first writes out all that a peer lacks.

## The options

A search moves prefixes at random among four PEs. The prototype's figures are for 300 seeds, with over 700,000 withdrawals:

| | gaps | |
| --- | --- | --- |
| No rule | 53,409 | |
| [Announcements first in shared output, and better votes](../experiments/announcements-first.patch) | not run | 20 lines that mend bug 1770 (no gap in two runs), and leave 913 and 1582. |
| All announcements first, each as of the present | 7,454 | A route that moves twice in one round is missed in every place. |
| **The same, as of a fixed target** | 0 | |

[Bug 913](bugs/export/bug-913-moved-route-is-withdrawn-first.md) has four more, on paper. It rejected this one, because withdrawals would wait for a whole round. That was our wrong guess:
they wait only while some route has been replaced, and a round is what the route would mostly have waited anyway.

| case | 4833e38c | with the rule |
| --- | --- | --- |
| bug 913 with VPNv4, and with no common target | 4,500 and 14,500 gaps in 60,000 moves | 0 and 0 |
| bug 1582, both forms | 4,000 withdrawals each | 0 |
| bug 1770 | 97, 235 and 705 gaps in 4,000 | 0 |
| `FAMILY=vpn routes_keep_moving.py`, slow client | 0, 1,169, 2,300 and 2,600 gaps | 0 |

## When it applies

Steps that defer cost more, and only a crowd [shares them](vpn-takeover.md). So a table of hashes (`loc_rib/replacements.rs`) turns the rule on only for peers that may lack a route which has arrived in one home, while the same prefix was withdrawn in another.
VPNs that reuse addresses turn it on needlessly. Adding the route target to the hash would cure that, but give up PEs that have no target in common.

We changed these things in the prototype:

- **A page remembers its last withdrawal.** The prototype asked whether it had a withdrawn row *now*. By reading, a peer could then follow another's step to an index at which a route that has since returned was absent.
- **A route also arrives when its targets change,** as a PE may only then import it.
- **The withdrawals follow in the same pull,** if there is room. Otherwise a quick peer was never level while routes kept moving, and so never got back to the shared output.
- **A refresh keeps the order.** Without that, a slow client had 1,584 gaps in 152,050 MAC moves, where 4833e38c had none (one run each). It sends deferred routes again, so that EoRR takes none away, and EoRR waits for their withdrawals.
  It begins only once the round under way has reached its target: with a second target in mid-round, the search found a gap at once.
- **The table of hashes grows with the routes,** to 6 MiB at most. The index of siblings took 13 to 30 bytes for each target of each MAC.

## First tables, memberships and policies

A tester added these ([bug 1910](bugs/export/bug-1910-no-order-under-a-new-policy.md)). A view still has one set of rules and one filter.

- **No round begins inside a first table.** An unsent range goes to the present, so it could miss the routes of a target. The sent pages that have withdrawals wait.
  Only replacements from during the session count: the table of hashes finds an older one for nearly every withdrawal, and none would ever overtake a first table.
  The search then found that a link of shared output may not take a later range to have the routes of an earlier index, as that range may have been first sent.
  The index at which the table began is [journalled](bugs/export/bug-3042-takeover-in-a-first-table.md), and [End-of-RIB waits](bugs/export/bug-3041-end-of-rib-takes-moving-macs-away.md) for the round after it.
- **A new filter or policy applies to deferred routes as to any other,** as a refresh does. A range that waits for its round takes the new ones in place, so end markers and further filters do not wait.
- **A new policy may hide a route that was gone when it came into force, but neither reveal nor edit it.** The encoder compares both policies in the pages that changed between the view and that moment. If a page fails, all changed pages go to the present in one step, whose announcements come first.

[The first attempt](../experiments/new-rules-for-past-routes.patch) lacked the last rule. It had no gap under any export policy, in 300 seeds and in one run of `POLICY=1 routes_keep_moving.py`.
But a change must follow all input that was acknowledged before it. An operator who withdraws a route and then lifts its filter would have had a slow client sent that route. We found that by reading, as no test had looked.
It also sent each dead route again, so withdrawn routes stayed for a median of 15.5 s, and 22.6 s at worst.

## What it costs

`services` on 32 cores, without faults, shows no cost. These are single runs, and the program had other changes too, among them the fix of bug 1782:

| | 4833e38c, seed 7741 | with the rule, seed 7741 | seed 90417, on a busier host |
| --- | --- | --- | --- |
| `connect`: time; processor | 24.0; 356 s | 18.9; 295 s | 19.3; 301 s |
| `burst`: p99; processor | 119 ms; 187 s | 66 ms; 191 s | 155 ms; 175 s |
| `mac-moves`: p99; processor | 198 ms; 2.7 s | 150 ms; 2.1 s | 167 ms; 2.7 s |
| a node's peak memory | 2,061 MiB | 2,057 MiB | 2,063 MiB |

All three kept every promise, so 4833e38c did not show bug 1770 in that run. With 2,040 PEs and a death in the burst, p99 was 51 s, until those steps were shared: [bug 1911](bugs/export/bug-1911-death-in-a-vpn-burst.md).

A slow client kept a withdrawn route for a median of 5.3 and 5.4 s, against 4.1 and 4.3 (the prototype, two runs each). The worst was about 8.5 s in both. With a refresh every 4 s it was 11.5 s against 6.6, and the table was right 11 s after the last move (one run each).
While the rule is on, a change in a page with withdrawals does not overtake the backlog. A lagging peer pins up to three indexes of a range, not one.

## What it does not order

- **A peer that is behind when a new configuration comes into force,** if that changes import, or reveals or edits its routes, and its changed pages are too long for one step: [bug 1910](bugs/export/bug-1910-no-order-under-a-new-policy.md). There, MACs with different lowest targets have lost what placement gave them.
- **A replacement that the peer was not due when it arrived,** as it had no session or no such membership yet.
- **A peer whose old values were shed,** or that is served by a node which skipped part of the log.
- **A page that cannot go to the target,** as it has a quarantined path ([bug 1916](bugs/containment/bug-1916-quarantined-path-at-the-target.md)), or an unproven change of targets under a new filter. A node that has just started also takes any older view to predate its rules.
- **The log itself.** A VPN prefix's shard depends on its route distinguisher, so the withdrawal can be decided first. That showed in a failover. On overloaded cores a prompt client also had 100 gaps without one, in three of five runs of about 200,000 moves, and 500 in two runs with hand-overs.
  A trace of four of those five found withdrawals ahead of their replacements in the log each time. On quieter cores, five runs had no gap.
  [Sharding by the prefix alone](../experiments/vpn-shards-by-prefix.patch) had no gap in four runs with kills, which proves the cause. But it puts the default routes of all VRFs into one shard, and spreads each UPDATE over all shards.
  Routes with different route distinguishers are distinct (RFC 4364 section 4.1), and RFC 4271 orders no two prefixes.
  A second reader does not take this for a proved limit. Nothing orders two shards, so any delay of one owner can show it. A withdrawal could wait until every shard has decided the input that its barrier brought.
  Each VPN withdrawal would then wait for the slowest owner and for every failover. That was not built or measured.
