# Which known issues are limits?

Studies of 4833e38c argued that some known issues can never be fixed, or need not be. A second reader tried to refute each argument from the code, the bug's page and the RFCs, and ran only the case of bug 456.
The RFCs' sentences were checked against quotations, and what other routers do is the studies' measurement, one run each.

An issue became [a limit](../docs/known-issues.md#limits) only if both of these hold. Its case stays, as an expected failure.

1. No reflector could tell the two situations apart, or a single reflector does the same.
2. P1 to P5, as the customer worded them, are not narrowed.

## Limits

| bug | the argument | what was tried against it |
| --- | --- | --- |
| [106](bugs/bootstrap/bug-106-removed-node-in-a-rewritten-file.md), a removed node's stolen key | A node with an empty or old disk has just what it had before the removal, when it had to believe that key. A theft is none of the faults that P1 to P5 name. | To ask two keys to agree. But the thief can claim that the cluster has shrunk to the two of them, which an honest member can say too. Only a new authority tells them apart. |
| [348](bugs/bootstrap/bug-348-new-authority-lets-a-rival-form.md), images while the cluster is down or out of their reach | They have just what a cold start has, and that must form a cluster. | Whether P5 is narrowed. It is not: voters change through [a joint record](cluster-identity.md), so no crash or partition leaves enough disks without it. It takes disks that were copied back. |
| [347](bugs/bootstrap/bug-347-moved-nodes-found-a-rival.md), images that 0.1.0 has forgotten | Their disks have no cluster id, so only 0.1.0 starts from them, and that cannot be taught. No disk has their addresses. | Nothing was found. |
| [993](bugs/upgrade/bug-993-forgotten-shadow.md), a new cluster on an address in use | While the other cluster is down, the new one sees an empty network. Behind a filter for pings, it does what one reflector does when it is given such an address. | Another kind of probe could pass that filter, so only the second ground holds there. Stratus still checks more than one reflector does. |
| [249](bugs/sessions/bug-249-put-off-reset-is-lost.md), a lost TCP-MD5 reset | It reached only the dead node. The peer's kernel then answers no signed segment, like a peer that is out of reach. One reflector whose link loses that reset waits for its hold timer too. | An unsigned probe draws a reset, but RFC 2385 has an unsigned one ignored, and its section 4.1 accepts this delay. No UPDATE is lost, so P2 holds. |
| [309](bugs/restart/bug-309-cease-in-a-takeover.md), a Cease that dies with the ingress node | It was never acknowledged, and the peer's kernel has dropped it. The survivors see the reset of a crashed peer, whose routes RFC 4724 keeps. One reflector behind a lossy link does the same. | P1's unbroken stream: the peer itself ends it, and gives up what was unacknowledged. |
| [903](bugs/export/bug-903-returned-prefix-is-missing.md), the withdrawal of a prefix that has returned | The withdrawal was real. FRR and GoBGP sent all of 4,000 such withdrawals to a slow client, and BIRD none. | P4, if the new route could come first. The old position is [withdrawn before anything newer](loc-rib-views.md#a-prefix-that-returns-under-another-origin). The gap can pass 30 s, but only at a client that cannot read its backlog in that time. |
| [1345](bugs/restart/bug-1345-bird-source-returns-after-the-wait.md), a late source without LLGR or the N bit | In its error wait it sends what one does that was shut down, whose routes P3 wants gone in 30 s. One BIRD loses the routes for longer. | Another reader judged this one, and did not capture those packets. It is a limit only given P3: 4833e38c protected a listed source for 60 s, and broke P3 for that. |
| [457 to 460](bugs/memory/bug-457-needless-updates.md), needless UPDATEs after a stall | RFC 4271 section 9.2 says only that a route SHOULD NOT be repeated. After a stall BIRD sent 3,671 repeats and 4,000 needless withdrawals, with memory to spare. | P1's duplicates are those of a node's failure, and none fails here. The table ends up right. |
| [917](bugs/families/bug-917-spare-bits.md), spare bits in EVPN type 5 | RFC 9136 section 3.1 makes the prefix's field part of the key. FRR and GoBGP keep the route too. | P3's reference is such a reflector. To clear the bits is possible, but lost routes in a hand-over. |

These five trade speed against false alarms. They narrow P8, and none follows from one node's crash, pause or restart.

| bug | the two situations |
| --- | --- |
| [131](bugs/ingress/bug-131-lone-peer-after-a-futile-trial.md), no third failover for one peer | A peer that feigns silence sends what one does whose flow the third node drops. To help it lets any peer keep all racks' routes flapping: a prototype without that bound had them withdraw 17 times in about a minute. |
| [690](bugs/ingress/bug-690-one-flow-in-a-crowd.md), a few flows among over 5,000 peers | A dead peer and a dropped flow are both silent, and in such a crowd deaths never cease. A ping would not do, as the filter can drop its answer too. |
| [441](bugs/ingress/bug-441-silent-peer-lifts-the-damping.md), no damping while an IP version is silent | Dead peers, and peers that only the damped node reaches, give the same probes. The short wait is harmless in both. |
| [157](bugs/health/bug-157-shared-loss.md), a removal by chance | Loss on all links can give the very counts of a lossy node. A better rule could make that rarer, but not impossible. |
| [194](bugs/health/bug-194-shared-loss-delayed-a-remedy.md), a late remedy beside shared loss | Losses in a row stall a link as long as a fault does. Without the wait, 28 runs of 80 lost a healthy node. |

## Arguments that failed

These stay [known issues](../README.md#known-issues), but for bug 456.

| bug | why | what a fix needs |
| --- | --- | --- |
| [348](bugs/bootstrap/bug-348-new-authority-lets-a-rival-form.md), beside a running cluster under `routed` | Images can learn more than a cold start does. A new cluster already finds the running one there, by pinging the service address (`first_start.rs`). | The signed question, sent to the service address before the anycast route is announced. Images from before a cluster's first secret need another proof. |
| [309](bugs/restart/bug-309-cease-in-a-takeover.md), when only the owner dies | The ingress node lives and has seen the Cease, but keeps only about 72 KiB for each slot. | A replay buffer that holds all of a peer's unacknowledged input. |
| [1196](bugs/families/bug-1196-newer-vpls-block.md) | RFC 4761 section 3.5 makes two blocks equivalent for path selection, but `vpls_block_in_key` declares them separate routes, and Stratus treats them so when the older is withdrawn. An acknowledged route that nobody withdrew is then lost, against P2. | [The patch](../experiments/hidden-vpls-blocks.patch), with its blocks in copies, hand-overs and the accounts. |
| [373](bugs/restart/bug-373-end-of-rib-follows-old-rules.md) | RFC 4724 section 4 owes End-of-RIB only after the first table, so no rule is broken. But no other router was tried, and the bug's page has a design that would work. | A view that can name several sets of rules. [Bug 1910](bugs/export/bug-1910-no-order-under-a-new-policy.md) needs much the same. |
| [504](bugs/memory/bug-504-death-sheds-a-stalled-client.md) | One node's death causes the needless UPDATEs, so a peer notices it. The study's remedy was an exception in P1. | Room for stalled clients that is reckoned, steadily, as if a node were already lost. That turns it into bug 457. |
| [913](bugs/export/bug-913-moved-route-is-withdrawn-first.md) | Another reader judged this one. Nothing orders two shards with different owners, and no promise is broken. But sharding by prefix is not the only fix. | A withdrawal could wait until all owners have decided what its barrier brought, at the price of waiting for the slowest. |
| [456](bugs/export/bug-456-repeats-under-attack.md) | That it no longer shows is no argument for a limit. | Nothing. Three more runs had no repeat, so it is closed, and its case must pass. |
| [196](bugs/ingress/bug-196-all-nodes-accused-at-once.md) | Bug 131's argument covers a third suspect. It does not cover two sound nodes that are accused at once, and other losses are unexplained, such as 2 of 54 runs under [bug 1882](bugs/ingress/bug-1882-router-polices-arp.md). | A trace of those runs. A search by groups of nodes lost the session too. |
| [200](bugs/ingress/bug-200-rack-without-one-ip-version.md) | The lone peer is bug 131's. But a rack that is never tried beside one other, and the 2.5 s, are choices. | The map must show a rack's state in each IP version. |
| [770](bugs/ingress/bug-770-ingress-leaves-a-healthy-node.md) | The argument holds for slow clients, but that cause is a guess. | A trace on separate machines. |
| [286](bugs/health/bug-286-healthy-node-blamed.md) | To try the sides in turn does tell them apart, and its third form passed every case. | That form, with a tester. |
| [136](bugs/health/bug-136-dead-among-starved.md) | A pause does look like a death. But one death can end a session here, which is P1. | Failover that is harmless to a node that has only paused. |
| [172](bugs/health/bug-172-most-went-out-a-few-at-a-time.md), [104](bugs/health/bug-104-far-zones.md) | Neither page claims a proof. The first has an untried fix, and the second says that its sum proves nothing. | Loss that is counted for each second; removals without an election. |
