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
A dead source cannot be told from one that is out of reach, so a client that was cut off as it died keeps its routes for `deferral_time`.
