# When End-of-RIB may be sent

End-of-RIB deletes the routes that a client has kept. Testers found eleven ways in which it came too early, or held all routes up (bugs 927 to 932 and 936 to 940). This changes the rules of [outliving the cluster](outliving-the-cluster.md).

## Routes and End-of-RIB wait apart

| option | verdict |
| --- | --- |
| One timer, as in RFC 4724 | One absent peer leaves clients without routes for 180 s. |
| Send routes at once | Each kept best path is replaced by whichever source returns first, also before the IGP is known. |
| **Routes wait 15 s at most** | Chosen. A prompt restart changes nothing at any client, and half of P3's 30 s is left. |

The withholding is part of what a peer holds, so it moves with the session. When it ends, End-of-RIB follows the log up to that index.
Until then such clients share no stream. What that costs under churn was not measured.

## Two votes

A restarting peer may send nothing before our End-of-RIB, so its silence proves nothing. The nodes first vote without it. It then gets End-of-RIB, and the others wait for a second vote, which needs its own.

## Outages that no node can see

| option | verdict |
| --- | --- |
| Watch carrier and gateways | Kept for the Restart State bit, but blind beyond the gateway. |
| Most peers were lost together | Misses one region, and peers with different hold times. |
| Any lost source defers everybody | Among 1,200 peers one is nearly always missing. |
| **Peers whose silences overlapped** | Chosen. Only such a client can have missed the withdrawal. |

Every node hears of each session that ends after a silence. When one of those peers returns, a partial restart runs the same votes for them alone.

Wrong guesses: to set Restart State for them (bug 1151), one timer for all (bug 1154), to take any close by a peer with BFD for a silence (bug 1212), and that a refresh could wait (bug 1153). The second vote also made a new cluster wait for its first peers, until a first start was told apart.

## A dead source and a late one

A client returns at time 0. In one run its source is dead, and in another it is out of reach until 60 s. Until then we get the same packets in both.
In the first, P3 wants the routes gone by 30 s, since one reflector that never restarted would send End-of-RIB at once. So they go in the second too. No fact can avoid that.

| candidate | verdict |
| --- | --- |
| The client's Restart State or Forwarding State | No. FRR sets the first although it has kept routes, and a router that has booted may clear both, as does one that was only cut off. Neither says anything of the source. |
| The client has LLGR, or has sent its own End-of-RIB | No. That says that it may have kept routes, which is just when the long wait breaks P3. Its End-of-RIB is used for something else: it then defers nothing, whatever its Restart State. |
| The source's host answers a ping | No. A host that answers may never run BGP again. |
| A silent peer's kernel acknowledged our KEEPALIVEs | Used: that peer was not cut off. It does not help with a loss of power. |
| Wait `deferral_time` for all | Broke P3 (bug 1153), also for third peers' withdrawals that the client had missed. |
| The source has a session again | Missed BIRD, which takes none for 60 s after its hold timer has expired (bug 1345). |
| The source opens or accepts TCP connections | Was used, for the first 60 s. BIRD does so too for a session that is shut down, so this broke P3 (bug 1513). |
| **The source's table grows** | Chosen. It is awaited for 24 s after it has last added to its table, and for `deferral_time` at most. For longer protection the source must consent, by the N bit or LLGR. |
| Defer nothing after partial outages, as FRR and BIRD do | Would delete a mechanism that has bred twenty bugs, but would reopen bug 928. |

For how long a BIRD client lacks routes after 13 s of outage, with the source in a range (one run each, with a prototype):

| reflector | plain BIRD source | source with LLGR, 35 s late |
| --- | --- | --- |
| one BIRD | 47 s | 0.1 s |
| Stratus before | 21 s | 10 s |
| Stratus, keeping an LLGR peer's routes at hold expiry | 23 s | 0 s |

A source that has consented needs none of this, as we keep its routes and send them again. A restart of the whole cluster keeps `deferral_time`, as one reflector would defer too (RFC 4724 section 4.1).
