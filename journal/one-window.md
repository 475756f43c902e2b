# One window for a node

[A declared rate](declared-rate.md) has replaced this design.

## The problem

Each session had its own Reno window, and nothing bounded their sum. On
[separate machines](separate-machines.md) a join filled a node's link. Clients heard nothing for seconds,
and heartbeats waited in the same queue, so live nodes were deposed.

`narrow` shows the same on one machine. Each of four nodes sends everything through one link of
200 Mbit/s, whose queue holds 1 s or 10 ms, and 240 clients join. One run each, on a busy machine:

| | before | after |
| --- | --- | --- |
| join with the deep queue: median and last client, s | 5.8, 7.5 | 4.1, 4.2 |
| with the shallow one | 3.4, 4.2 | 4.1, 4.3 |
| join in the midst of churn: p99, ms | 9,052 | 384 |
| more churn than the links carry: p99, ms | 5,673 | 1,388 |
| longest silence, s, where a KEEPALIVE is due after 1 | 6.8 | 1.2 |
| live nodes deposed | 6 | 0 |

The links alone need 3.8 s for a join.

## The choice

All of a node's sessions take turns at one window (`tcp::Budget`). Whoever has lately sent least goes
first. The window shrinks when even the *quickest* frame of a round was 8 ms late, twice in a row, or
when several sessions lose frames. There is nothing to configure.

Three other ways were weighed on paper, and not built.

- **A rate instead of a window.** Short bursts never build a queue, so they would raise the rate without
  limit, and the next join would start far too fast. A window is clocked by ACKs, and can never queue
  more than its size.
- **A plain count of bytes in flight.** Far, stalled and dead peers would hold it all. So a frame's weight
  fades within about 32 ms, which also turns the window into a pace for far peers.
- **Priority for heartbeats.** It works only where the queue honours it, and does nothing for silent clients.

A tail-loss probe came with it, since a session now often has a single frame out. It is one old byte,
after two round trips or 20 ms. And frames for which the card has no room now wait in one queue, of
at most 4,096 frames and 20 ms.

## Far peers

A namespace here cannot delay packets, so `crates/tcp/tests/budget` has 60 connections behind
200 Mbit/s on virtual time.

| | link used | longest queue, ms | lost |
| --- | --- | --- | --- |
| all 1 ms away | 99.8% | 15 | 0 |
| the same, with a queue of 4 ms | 99.4% | 4 | 2.7% |
| all 150 ms away | 86% | 51 | 0 |
| the same, with a queue of 10 ms | 64% | 10 | 2.8% |
| half near, half far | 97% | 23 | 0 |
| half of them dead | 98% | 12 | 0 |

## Wrong guesses

- We first halved the window for any long delay, and let it grow by a quarter a round. Far peers then got
  59% of the link, and a queue of 100 ms. Now a cut is in proportion to the path, and a long round grows less.
- We took two losses in a round as the sign of a shallow queue. That put up with 10% loss.
- A lone segment's delay is not trusted, since the peer may hold its ACK back. At an MTU of 60 KB every
  frame is one, and the window went blind for 0.8 s. A frame of 32 KB now counts whatever the MTU.
- One late round was enough for a cut, but a virtual machine's pauses look just the same. With 16 machines
  the last client took 5.3 to 5.9 s, and 4.7 to 5.0 s once two rounds were needed. Machines drift by as much.
- A connection that only waits for its turn must not time out. But we counted one as waiting also when all that it had
  left was SACKed, and if the peer had dropped those bytes it stalled for ever. A property test found that, and keeps the case.

## What it costs

On one machine, nothing that we can tell from noise. With the window switched off and on, Kestrel's join took 2.03 and
2.02-2.17 s. Burst p99 was 42 and 23-41 ms on a noisy host, and 155 and 156 ms with everything confined to 12 vCPUs.

## On a machine that is short of processors

Single runs on virtual machines suggested that the window delays bursts: p99 went from 110 to 191 ms, and from 200 to
1,151 ms with far peers. [Alternating runs](figures-from-separate-machines.md#bursts) showed that one build varies by as much as the
first, and did not repeat the second. A log of the window showed that in a burst it is mostly 5 to 20 MB, and that sessions
wait in less than a tenth of the samples.

But in two runs of six they waited in 41 and 43% of them, on one node. Its frames were 8 to 25 ms late however few were
out, probably because its host took the processors away. That looks like a queue, so the window fell to 0.4 to 1 MB, and
throughput with it. Those two runs had the worst p99. We tried two cures. On virtual time, with spells of 14 ms of lateness,
both raised the use of a link of 2 Gbit/s from 58%.

| | link used | `narrow`: p99 of the flood, ms | runs that deposed a node |
| --- | --- | --- | --- |
| as it is | 58% | 1,457-1,607 | 0 of 3 |
| a short delay never cuts below what the link has lately carried in 4 ms | 97% | 1,576-6,263 | 3 of 4 |
| a delay of under 32 ms must last half a second | 88% | 2,288-3,318 | 2 of 3 |

Neither was kept. On a link that is really full, giving way at the first short delay seems to be what leaves room for the nodes'
own traffic. On the virtual machines the first gave 152, 123 and 213 ms, which is within the spread of the others.
Letting small passes go round the window was not tried: a burst is nothing but small passes, 150 MB/s of them from each node.

## Clients on lossy paths

Losses on several connections at once were taken for our own queue, also when each connection's own path had caused them. The window then
stayed at its least. Now a connection that loses frames while the window is at its least, or hardly used, counts as lossy until it has
delivered 2 MiB without a loss. While any other is sending, only the others' losses cut the window.

That was half a cure, since far clients kept the window a little above its least and were seldom found out. So only a lost *run* of
segments now counts against our link, and only on a connection that loses more in runs than in single segments. Since
[lossy clients keep their speed](far-peers.md), they can also fill the link, so their losses count against them when turns are given out.

On virtual time, behind 2 Gbit/s, a clean client's 60 MB take 0.25 s alone:

| beside | at first, s | with the half cure, s | now, s |
| --- | --- | --- | --- |
| 36 that lose 3%, 1 ms away | 14.9 | 0.8 | 0.46 |
| 12 that lose 1%, 10 ms away | 2.8 | 0.9 | 0.55 |

Where the link has room, 12 lossy clients at 100 ms made a near one take 1.8 times as long, and now cost it nothing.

## Threads

When sessions were divided among threads, each thread at first had a window of its own, and `narrow` took two healthy nodes out. Now they share one, under a
lock that is held for a few additions. Its last quarter is kept for the thread whose waiting connection has sent least. A share for each waiting
connection was tried first, and left the clients of eight threads 1.9 times apart. Now they are within 4%, and the longest queue is 15 ms.

## What no ACK can hide

The kernel's count of the frames that have yet to leave the card is [a floor under the window's use and its delay](bugs/flow/bug-86-blind-acks.md).
And after a pause the window [must be proven again](bugs/flow/bug-121-narrow-beyond-the-card.md).

## What it does not do

It sees only BGP's frames. What nodes send each other is kernel TCP, which can still fill a queue by
itself. When only slow or jittery peers are left to serve, their delay is taken for our own queue, and
they are served more slowly than they could be.
