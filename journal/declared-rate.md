# A declared rate for the node's link

## The problem

Signed sessions in three sites had a burst p99 of 549 to 793 ms, against 30 unsigned in one room. On separate virtual machines it reached 2 to 4 s whenever one host was busy.
[A trace](../experiments/flow-trace-and-bucket.patch) of 4833e38c showed that half to four fifths of late output waited for [the common window](one-window.md), which took a late thread for a slow NIC.

1. Signed output goes through sender threads, whose queue counted as the NIC's. One that was 8 ms late made the node infer 2 MB/s, and cut megabytes to 64 KiB. Stolen time also caused cuts for delay.
2. The window regrew by a quarter a round, so 200 clients needed 0.4 s to get their 5 MB back.
3. Clients then left their streams, and input credit made every client wait for that node.

These are the study's p99 in ms, for 3 nodes in three sites and 240 signed clients on eight shared cores.

| switch | three bursts | with stalled threads |
| --- | --- | --- |
| none: a run's first burst; its last | 583, 801, 950; 451, 291, 237 | 959, 1,573 |
| fixed link credit, and streams go on | 520, 487, 429 | |
| churn keeps its first input credit | 413, 365, 330 | |
| connections ignore delay | 553, 370, 376 | |
| no limit for a step | 332, 523, 334 | |
| neither delay nor the NIC cuts the window | 192, 289, 192 | |
| the senders' queue is not the NIC's | 156, 215, 233 | 360, 370 |
| no common window | 186, 255, 192 | |
| a token bucket | 196, 238, 215 | 337, 349 |

On six separate machines with two vCPUs or more stolen, the bucket took 598 to 4,190 ms to 224 to 1,022. On calm ones it gained nothing.

## The choice

**A token bucket at `link_mbit`,** by default the speed that the NIC states (`tcp/budget/bucket.rs`). It holds 8 ms. Whoever has lately sent least goes first, as before.
Journals, the feed and the log are charged but never wait, and sessions keep at least a quarter, since those may use another NIC.
Drivers that make a speed up, such as veth's 10 Gbit/s, count as stating none. Otherwise an upgrade would have halved the speed of a join in containers.

**A bucket alone is not safe.** With 50 times the true rate the study's `narrow` took three healthy nodes out, and most virtual machines state no rate at all.
A bound on the kernel's bytes cannot see a hypervisor's or a switch's queue. So two bounds always apply.

- **The backlog** (`backlog.rs`). A link sends in order, so any peer's ACK shows that all earlier frames have left it. What was sent since may be what peers have acknowledged in the last 24 ms and round trip, and up to 256 KiB more.
  A stalled thread's ACKs restore all of that when they are read. Only a delay that lasts for tenths of a second shortens the 24 ms.
  This is still a window for the whole node, so the plan to delete that was only half kept: what went are its rounds, cuts, witnesses and restarts.
- **The kernel's count** (`kernel.rs`), for peers that acknowledge blindly. It is a fixed amount, and a few times what has just left, because it is read only once a step.

**Link credit is capped by the rate, and not derived from it.** Credit for a wrong rate would put megabytes before the heartbeats. So [the old rule](link-credit.md) stays, under a ceiling:
the rate, divided among a lane's busy links, for the shortest round trip and one queue.

Two smaller changes came from a trace at full size. In a burst of 4 s, connections cut their own windows for delay 3,200 times, because their round trips include our sender's queue. They now bear 64 ms instead of 16.
And a sender thread dropped a batch if it had been stopped for 20 ms, some 600 to 1,600 frames a burst. It now sends for as long as the lease holds.

## On virtual time

Sixty clients behind 200 Mbit/s, unless a row says otherwise (`crates/tcp/tests/budget`).

| | common window | no rate | the true rate |
| --- | --- | --- | --- |
| longest queue in a switch | 15 ms | 25 ms, and mostly 14 | under 10 ms |
| lost in a switch's queue of 4 ms | 2.7% | 4.0% | under 3% |
| link used, all 150 ms away | 86% | 97% | over 85% |
| the same with a queue of 10 ms | 64% | **31%** | over 85% |
| a blind client, queue in a switch | 2 s | 2 s | under 25 ms |
| one among twenty honest ones, in a NIC of 100 Mbit/s | 537 ms | under 160 ms | under 50 ms |
| first burst at 30 Mbit/s in a switch, half of the clients far | 1.3 s | about 240 ms | under 50 ms |
| a NIC of 2.4 Gbit/s used by steps of 4 ms | 60% | 93% | |

So an unknown rate costs time behind a shallow queue in a switch: more is lost, and far clients get half as much.

## What failed

- **The unproven allowance at a fixed pace.** Letting the backlog leak at 64 Mbit/s, as far peers need, queued 657 ms at 30 Mbit/s. Switching that off at a threshold of delay made far clients oscillate, with queues of 234 ms. It now shrinks smoothly with the delay.
- **A standing queue of 30 to 40 ms.** That looked harmless beside a dead interval of 160 ms. But links between nodes lose their credit behind 25 ms, and on starved processors `narrow` without a rate
  twice had a p99 of about 5 s in `join-in-churn`, and failed. The old program had 1.3 s there. With a lasting delay taken off the 24 ms, it had 0.7 and 1.0 s.
- **One fixed bound in the kernel.** Nineteen peers with slow queues of their own in our machine filled it, and a near client's table took 34 s instead of 0.1. So the whole count stops only the connections whose turns raise it.
- **Losses as negative credit.** Three clients that overflowed their own links made a near one take three times as long. Losses now only withhold the loser's own credit, and the unproven allowance.

## `fq_codel`

The test kernel has no such queue, so it was not run. By reading: it reports no overflow, which only the rule for a blind peer in a very short queue waits for. But it also gives heartbeats a queue of their own, which is all that rule protects.
At the true rate the bucket's first 8 ms drain long before CoDel's interval of 100 ms ends. At an unknown rate it will drop, and connections then slow down as behind any short queue.
