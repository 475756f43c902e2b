# Three choices, each built both ways

All runs were on a 32-vCPU AMD EPYC virtual machine at commit 4a42f32, the designs in turn, three times
each. The host was noisy, so a difference of a fifth means nothing. The losers are in
[`experiments/`](../experiments). A fourth choice, sending at once or after a delay, is in [pacing.md](pacing.md).

## Our own TCP, or the kernel's

The kernel's TCP can be made to do the job: hold each outgoing packet in NFQUEUE until its ACK is covered
by a commit, and rebuild the socket elsewhere with TCP_REPAIR. `experiments/kernel-tcp` does that with a
gate that opens at once, which is its best case. One thread sends to 75 kernel receivers that check every
byte, over veth, with the machine's default congestion control (BBR) for the kernel's senders.

| | bulk, GB/s | 100-byte writes a second | a lost flight arrives after a takeover |
| --- | --- | --- | --- |
| kernel, not gated | 2.5, 2.4, 2.9 | 80,000, 77,000, 74,000 | |
| kernel, gated | 1.4, 1.1, 1.5 | 48,000, 48,000, 51,000 | 408, 406, 406 ms |
| ours | 3.2, 4.1, 3.1 | 59,000, 60,000, 64,000 | one round trip ([movable-tcp.md](movable-tcp.md)) |

Ours is more than twice as fast as the gated kernel in bulk, and a little faster with small writes, which the
kernel was even free to merge. The last column settles it: a rebuilt socket waits for a timer before it
resends, and those 0.4 s would come on top of finding the death. Some of the kernel's loss in bulk may be
BBR's pacing; another congestion control was not tried.

## Commit on all copies, or on two of three

With two of three, a slow or dead standby holds nobody up. But a takeover must then hear from both survivors
and take the longer tail, and two nodes dying at once can lose what was acknowledged. The patch changes only
the commit rule, to see whether the gain is worth building the rest. These are `kestrel`'s peers and table, with
bursts of 4 s, on seeds 11 to 13.

| | p99, ms | p99 with a death, ms | takeover, s |
| --- | --- | --- | --- |
| all copies | 30, 23, 27 | 46, 54, 40 | 0.35, 0.29, 0.32 |
| two of three | 34, 21, 24 | 45, 36, 43 | 0.31, 0.31, 0.29 |

We expected a clear gain with a death, since three nodes' sessions stall instead of one's. There is none that
we can tell from noise: the stall lasts 160 ms, and the dead node's own sessions and shards fill the slowest
hundredth either way. So we keep all copies, and with it two deaths at once and a takeover that asks nobody.

## Shards by covering block, or by whole prefix

Hashing the whole prefix spreads a hot block over all nodes. But the prefixes of one UPDATE are mostly
neighbours, so it also sends one attribute set to several shards, and puts it into the log several times.

| | load, s | MB between nodes in the load | p99, ms | p99 with a death, ms |
| --- | --- | --- | --- | --- |
| by /16 and /32 | 4.2, 3.9, 3.2 | 3,130, 3,100, 3,120 | 30, 23, 27 | 46, 54, 40 |
| by whole prefix | 4.5, 4.0, 4.6 | 4,160, 3,800, 4,040 | 37, 42, 30 | 66, 70, 84 |

The block wins in every pair, and we keep it. The lab's tables are made with such neighbours, as real ones
have; a table without them would show no difference. The block's weakness remains: a leak of more-specifics
inside one IPv6 /32 all lands on one node.
