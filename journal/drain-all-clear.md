# What a drain's all-clear means

Operators switch a router off once `peer drain` says that every route has an alternative. Testers found four ways in which that was false (bugs 3141, 3142, 3153 and 3159).
All had one cause: the answer came from the Loc-RIB's best paths, and not from what clients are sent.

## The rule

`rib::inspect::Outage` takes every path through import, the decision process and export, as a preview does. It ranks each of the router's prefixes three times: without the drain, with it, and without the router's paths.

- A peer that is sent a path to the router in any of the three needs one usable path in both of the last two. The table is judged like one more peer, so a router without clients still gets a list.
- A VPN route needs that for each of its route targets, under any RD. A peer with RT-constrain needs only the targets that it has asked for.
- A path is usable unless it is drained, stale or unreachable, or leads to the router. A peer's own path counts for it, and so does one that it has through a full mesh.
- A path leads to the router by its session, its ORIGINATOR_ID or its next hop. The router's next hops are its addresses, its BGP identifier, and those of the routes that it originates, except blackholes and other peers' addresses.

If the table has an alternative that some peer is not sent, or a stale path would win, the drain does harm by itself and is refused. Other routes are only listed, as are those that the drain leaves on the router's other sessions or next hops (bug 3421).

## The order

1. Judge, and refuse or drain.
2. Wait for the receipt.
3. Note which alternatives the Loc-RIB has, and wait for a receipt of all decisions up to then.
4. Judge again, counting only those. After two seconds, repeat from 3 if a listed route has gained an alternative. If that receipt comes too late, those routes stay listed (bug 3422).
5. Check that the session is still the same.

## Options

| Option | Why not |
|---|---|
| Export the Loc-RIB, and read no Adj-RIB-In. | Once a late backup has won and is withheld, the Loc-RIB no longer shows that the client had the route. |
| Judge the Adj-RIBs-In alone. | They are ahead of the decisions, so a receipt would not cover a backup that has just come. |
| Preview the removal of the peer. | A preview compares equal keys, and a VPN route's alternative has another RD. |
| Settle VPN routes shard by shard. | A wrong guess: the RD is part of what chooses the shard. The ledger keeps them to the end, with one bit for each update group. |

## The cost

A drain reads all Adj-RIBs-In at least twice more than it did. With 300,000 prefixes from two sources and ten clients it took 11.8 s, against 4.7 s in 0.3.0 (medians of three, one after the other).
That is rough: a compiler shared the three cores, and the new program was built without LTO.

It errs towards listing: a shared next hop, or a prefix that comes during step 3, is listed although it may be safe.
