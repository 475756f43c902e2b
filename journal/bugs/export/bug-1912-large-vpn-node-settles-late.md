# Bug 1912: with 10 million VPN paths, a restarted node takes over 30 s to settle

**Open, and not traced.** No route was wrong.

**How it showed.** An outside checker ran 2,040 PEs on five nodes and 32 cores, and in each step killed and restarted the same node.
Its hook asks 600 times, 50 ms apart, whether the cluster has settled. That ran out after two of eight restarts, which the checker counts as a failure (one run).
The cluster was settled again before the next death each time. Eight steps took almost 400 s, of which 90 s were convergence.

**Where to look.** The restarted node copies the Loc-RIB, and then its slots and shards. Nobody has measured which of those takes the time, or whether 4833e38c was quicker.

**The test.** None. It needs the full size and 32 cores.
