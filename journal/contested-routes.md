# Decisions of a route that keeps changing go out at once

## The problem

A peer from which a decision is hidden keeps its old route until that decision is proven (I8). If each decision is replaced before its proof, a withdrawn route stays alive at that peer.
So a route that had changed in three barriers in a row was *contested*, and its next decision was parked until it was proven.

Every peer paid for the few that waited for a withdrawal. At f675947c a skewed burst of 80,000 updates a second parked 58% of its decisions, for 4 ms at the median and 13 at the 99th percentile.
Between sites the wait was up to 200 ms.

## The options

The runs are those of `no_flapping_keeps_a_withdrawn_route_alive`, in which a withdrawn route must go within twelve rounds.

| | runs of 8,000 that keep a route alive | |
| --- | --- | --- |
| Park only after eight disturbed barriers, and hold input only then | 432 | The first trial. Its p50 was 0.78 of the parked one's, and its p99 0.88. |
| Never park, and hold input after four | 13 | |
| **Never park, and hold input after three** | 0 | |
| Never park, and hold input after two | 0 | In a search with faults it holds input in 316 runs of 2,000, where three does in 51. |
| Park when export reports a starved withdrawal | | On paper. It needs a message from every node's export to the shard, for each such route. |
| Pass at once a decision that the same peers may see as the last | | On paper. The shard would have to run every group's export policy. |

We had taken the first trial's failures for proof that parking is needed. They came from the late hold alone. A proof needs a barrier without input, whether or not the decision has gone out, and only the hold brings that about.

## The decision

No decision waits because its route is contested. One waits only if the route has all the fallbacks that it may. Input is held after three disturbed barriers, or after two if the route has no path, since then every peer waits.
