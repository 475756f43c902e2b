# Full sizes against a baseline

Three fixes passed every test at a small size, and stopped large clusters from converging (bugs 1780 to 1782).
`make bench` takes hours and had none of those loads. `make scale` takes about 11 minutes, and gives a verdict.

## Three new loads

A load guards a bug only if it fails on 4833e38c. The figures are single runs on 32 quiet cores, unless they say otherwise.

| `many-talkers`: 4,800 clients with 60 prefixes each | 4833e38c | fixed | |
| --- | --- | --- | --- |
| a client's prefixes share their attributes | 5.8 s; 59 s of processor time | 6.1 s; 62 s | no guard |
| and 95% read 0.4 to 0.8 MB/s, beside a trickle of changes | 22.8 s; 220 s | 22.7 s; 181 s | too close to the bound |
| the same, behind for 45 s: 800 clients on 3 cores | 47.6 s; 64 s | 47.0 s; 53 s | no better |
| prompt readers, and each prefix has attributes of its own: 1,800 clients on 3 cores | a third sent after 47 s, and 13 hold timers expired | 41.6 s | bites |
| the same at full size | still sending when cut off, 50 s after the input, on a host that was busy | 20.7 s; 290 s | **chosen** |

We had guessed that any crowd that is behind would do, and that slow readers would make the load independent of the machine. It seems to need
clients that are behind because the nodes are busy. So this load may stop biting on a much faster machine.

| | 4833e38c | fixed |
| --- | --- | --- |
| `rejoin-in-a-crowd` | not settled 60 s after the restart | settled in 15 s; p99 82 ms |
| `services-slow` | no end after 64 s; in a second run, wrong tables when P3 ran out | 28.8 s |

`rejoin-in-a-crowd` is one long phase, because a phase ends only when every client is right, and the slow ones must still be behind at the restart.
The PEs of `services-slow` read 40 KB/s for 20 s, so their first tables outlast the 15 s that bug 1782 needs on any machine.

## Comparing processor time

[Machines drift](measuring.md) by a third, which is more than the quarter that is allowed. Only the last option was built.

- *Take turns with the baseline's commit.* That is the most exact, and takes twice the time and a second build.
- *Divide by the simulated peers' processor time.* That rises when the product sends smaller segments, and so hides a regression.
- *Divide by a run of `limit`.* It takes most of a minute, and changes with the lab.
- *Divide by fixed work that shares no code with either:* compression, copying and socket calls on all cores, for 2 s between parts. The median of all samples so far counts.

That median stayed between 802 and 827 ms in two sittings. Whether it follows a drift as the nodes do is not yet measured, so the table shows the raw time too.
Bytes do not depend on the machine's speed so directly, and the seed is fixed. Latencies vary severalfold between like runs, so they are only shown.

The baseline is the printed table itself. A machine that keeps no files can then still record one.

## The first check

`make scale` passed at 40db9618, in 618 s on 32 calm cores (one run, with 37 s stolen). Against a baseline from another machine and an earlier commit, processor time differed by -3 to +7%, and bytes by -9 to +5%.

| part | figures |
| --- | --- |
| `kestrel` | load 5.0 s, join 1.8 s, burst 33 ms, wide 25 ms, withdraw 5.5 s, announce 4.7 s |
| `kestrel-kill` | 47 ms around a death, and 74 around the leader's |
| signed sites | load 8.9 s, join 17.9 s, trickle 100 ms, burst 807 ms, and 807 around a site's loss |
| `services` | connect 15.3 s, burst 47 ms, mass withdrawal 214 ms |
| `data-centre` | connect 6.0 s, churn 156 ms, 355 ms around a death |
| `many-talkers` | 17.9 s |
| `rejoin-in-a-crowd` | settled in 12.4 s, with a p99 of 114 ms |
| `services-slow` | connect 30.8 s |
