# The RTR client and the IGP, without I/O

## The problem

Both were asynchronous loops on the wall clock, so only real processes could test them, in about a hundred cases of a minute each. The IGP had 37 of the last 248 bugs.
The `rpki` crate brought `aws-lc-sys`, of which we called nothing, and its client needed a wrapper of 122 lines to survive a Serial Notify.

## What was done

The crate `inputs` has an RTR codec and client, the choice among caches, and the learners of costs, each as a state machine that is given the time. `stratus/outside` keeps the sockets, files and retries.
The codec, the client and its socket take about 520 lines, where the two wrappers took 340. Saved ROAs have the same bytes as before. Of the 100 cases on RPKI and the IGP, 99 were run and passed. The last needs planted bugs.

Two seeded searches drive them: a cache that changes at any moment and forgets its history, and an IGP whose routers, producers and writer come and go. **They are not part of the cluster's simulator,** whose reference has no ROAs or costs.

## Not done: a table for each producer

A review proposed to rank BGP-LS with all paths, and to list each area's producers in the configuration. That would delete the witnesses and half of the waits.
It needs a new key, without which existing files would lose today's protection. And since [an unreachable next hop only ranks last](unreachable-next-hops.md), a wrong guess costs a detour and no route. So the waits stay.

## Next hops from the kernel

Two thirds of the IOS XR reflectors that we read have no BGP-LS. With `igp.kernel_table`, the writer polls each node's routes, and commits one table of costs, so I6 holds as before.

One node's broken adjacency must change no best path, and nodes in different sites have different metrics.

| rule for a prefix's cost | verdict |
| --- | --- |
| The writer's own metric | Changes with every takeover. |
| The lowest, or the median | Changes when the node that has it fails. |
| Keep the cost while it lies between the median's neighbours | Needs no memory, but with two nodes in each of three sites it ignores real rises for ever. |
| **The lowest, but a rise needs two nodes** | Chosen, as a broken adjacency only raises metrics. The nodes' earlier metrics were at first in the writer's memory, and are now [in the log](kernel-costs.md). |

A prefix is reached if half of the nodes with routes reach it, so neither one broken table nor one stale table counts.

### What failed

- **BIRD 2.0.12 leaves the old kernel route behind when `krt_metric` changes,** so a cost never rose. The metric is part of the route's key. Hence `krt_rtt`, which a replacement does change.
- **BIRD also installs the node's own subnets,** so a node without adjacencies still had routes. Only routes with a next hop count now.
- **Measuring each node from its lowest metric** made [any old rise a witness](bugs/igp/bug-2403-old-rise-is-a-witness.md). A metric that has stood for 30 s beside a right cost is now the measure.
- FRR installs every route with the metric 20, and can give no costs.

With a dead interval of 4 s, a client followed a PE's loss after 4.1 s under IS-IS and 4.6 to 5.0 s under OSPF.
With 20,000 prefixes on three nodes, a client followed a change in 0.3 to 0.6 s, and each idle node took 10 to 14% of a core, against 5% with two prefixes (one run, on a busy machine).
