# A takeover in a VPN burst

After a death in a burst, 2,040 PEs needed 59 s to converge ([bug 1911](bugs/export/bug-1911-death-in-a-vpn-burst.md)).
The [order of withdrawals](withdrawal-order.md) had made each backlog a PE's own work, and a takeover gave a hundred PEs a backlog on every node.

## The options

| | |
| --- | --- |
| Turn the rule on less often | Not built. All VPNs reuse the same prefixes, and one PE in twelve takes every route, so no hash can rule a replacement out. |
| Let a filter pass over other VPNs' pages | Not built. By estimate, the PEs that take every route would still cost a node 18 s. |
| One step from the old view to the present, for each view | Not built. It encodes the whole outage once for each of some dozens of views. |
| **Share the steps that defer** | The page that serves every view (`demand.rs`) now also goes to a target, or starts from one. Peers that set out within the floor's two seconds choose the same target. |
| **Join the new owner's chain** | Only the rest of the link in which a view lies is encoded. The links that end before the takeover follow in the same pull, so no journal names a view that a standby may lack. |

A common target lies in the past. That is wrong for a peer whose first table, refresh, rules or filter left out routes of that index, so such a pull ends the common target.

## Each change's gain

An outside checker, 10 million paths, five nodes on 32 cores, and a death 3 s into a burst of 10 s. These are single runs, not taken in turn, and the first is from another sitting.

| | tables right after | p99 | p99 around the death | the dead node |
| --- | --- | --- | --- | --- |
| before | 59 s | 51 s | | |
| shared steps alone | 21.9 s | 14.8 s | 16.3 s | the leader |
| and joining the chain | 12.7 s | 5.0 s | 1.2 s | a follower |
| the same without counters, another seed | 13.9 s | 6.1 s | 1.7 s | a follower |

Joining was not run alone, and nor was the old program without the rule. With it, one node's counters show next to no time in steps for single filters.
What is left are PEs without one, which still fall behind while only four or five cores are idle.

A larger name for a step made a test of unicast fail: the cache counts its names, and that test's budget is small. So `Deferral` uses zero for none.

## What did not change

`connect` took 71 and 70 s with a death at its start, and 53 s without (with counters, on a busy host). The rule is off then, as nothing is withdrawn.
In the first of those runs, input lasted about 50 s while a third of the cores were idle, and the waiting crowd needed about 22 s more. In that time a node's exporting thread was
four fifths busy, mostly with encoding first tables and common pages. That keeps P3, with little to spare.

The checker's whole run does not pass yet: [bug 1912](bugs/export/bug-1912-large-vpn-node-settles-late.md).
