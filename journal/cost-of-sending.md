# What a pass costs to send

**The problem.** A burst keeps 16 to 21 cores busy, and the carrier's study put sending, ACKs and the lab's peers at 5 s a GB, against 0.5 for `limit`.
We looked for the stage that wastes that time. **There is none.** The cost is for each frame, and is spread over a dozen stages. Three changes take about 4% off an unsigned burst, which meets no target.

## The roofline

`limit` writes large buffers, so its 0.5 s a GB is the cost of bytes. A burst's cost is that of frames: each client gets one for each pass, and answers it with an ACK.
On five nodes [the interval](../crates/node/src/exporting/interval.rs) is 4.2 ms, which allows 300,000 frames a second. So each microsecond on a frame's way is up to 0.3 cores.

This is `kestrel --nodes 5` with 300,000 prefixes, before the changes, built with LTO, on 32 vCPUs of a busy host. It is one profile of 4,453 samples, while the nodes took 15.3 cores.

| stage | % of the nodes' time | can we lower it? |
| --- | --- | --- |
| the bridge and the peers' TCP, which veth runs on our threads | 16 | No. A real NIC does not charge it. |
| `sendmmsg` itself: an skb, its pages and the copy | 10 | In part, by sending without a copy. |
| the rest of the session threads: passes, TCP, ACKs, journals, ticks and parsing | 34 | In small steps. No function has 3%. |
| the forwarder, without its `sendmmsg` | 3 | Its wake-ups. |
| steering, which takes bundles apart and hands each ACK to a session thread | 2 | See below. |
| not sending: deciding, applying, encoding, links and Raft | 35 | |

So with the kernel's 26% and the 35% that is not sending, free sessions would leave 9 cores. The 12 of the target need over half of their cost gone, or fewer frames.

## What each change gains

Each was switched off and on in one program, built without LTO, in turns. Figures are processor seconds of the threads concerned, from `schedstat`, one for each run.
That program also had [the declared rate](declared-rate.md), and an earlier form of the second change, which visited the same sessions from a loop of its own.

| change | lab | without | with |
| --- | --- | --- | --- |
| bare ACKs wake no forwarder | 3 nodes, 220 clients, 2,000 updates a second, 4 vCPUs | 0.72, 0.63, 0.64 | 0.58, 0.58, 0.61 |
| | 5 nodes, 400 clients, 5,000 a second, 4 vCPUs | 1.12, 1.26 | 0.95, 1.01 |
| | `kestrel`, overloaded: the host took a third of the 32 vCPUs | 21.7, 20.0 | 15.9, 14.9 |
| | its forwarders' wake-ups, thousands | 174, 171 | 90, 86 |
| a bare ACK makes no slot ready | the lab of 3 nodes | 7.15, 6.93, 7.16 | 6.77, 6.65, 6.98 |
| | the lab of 5 nodes, which fills its vCPUs | 9.47, 10.01 | 10.08, 10.15 |
| | `kestrel --nodes 5`, session threads, with the first change | 56.3 | 53.2 |

**Bare ACKs have a queue of their own** at an ingress node (`Queue::ForwardedAcks`). They were gathered for 2 ms already, but read every 0.3 ms. Now nobody polls their socket while they are gathered,
and data no longer waits out a rest that ACKs have caused. That queue is read first. An ACK that overtakes its peer's data therefore shows a gap only until the same round's data arrives.
The test in the kernel's filter takes 23 instructions, so the Bloom filters have 1% less room.

**Taken out again: a member's bare ACK makes no slot ready** ([the patch](../experiments/bare-acks-skip-the-slot.patch)), if the member has nothing left to send. Its session joined only the part of the step that transmits.
That assumed that such an ACK leaves nothing to journal, but one signed with a new key does, and three of the simulator's tests of key chains failed. 4% of a worker does not pay for an exception to the ready lists.
A thread that has no time to spare gains nothing, as the ACK and the next pass then meet in one step.

**Unsigned frames go straight to the kernel.** They were first collected and offered to the sender threads, which took 0.8% in a profile. This was not timed by itself.

**A wrong guess** was that the pass's way from a chunk to a frame hides copies or journal records. Cutting, queueing and the header take 7% together.
A second was that saved time shows as idle time. A worker with time to spare takes more and smaller turns, as [before](burst-cost.md#what-is-left).

## All three together, with the one that was taken out

69bf3b47 and 03c45ccc took three turns each, built with LTO, on 32 vCPUs. This is `kestrel` with 200,000 prefixes, bursts of 4 s and seed 2081.
The vCPUs waited for their host for 16, 2 and 57 s in the old program's turns, and for 3, 1 and 41 s in the new one's. **So only the second turns compare in delay.**

| | | before | after |
| --- | --- | --- | --- |
| 16 nodes | burst, the nodes' processor seconds | 80.5, 80.0, 80.7 | 77.4, 76.7, 71.1 |
| | p50, ms | 19.4, 16.8, 18.2 | 16.2, 15.7, 27.6 |
| | p99, ms | 33.6, 27.2, 27.9 | 28.0, 27.9, 62.6 |
| 5 nodes | burst, seconds | 72.7, 72.0, 70.4 | 69.2, 68.7, 67.2 |
| | p99, ms | 22.7, 19.8, 25.3 | 20.3, 19.2, 31.6 |
| | join, seconds | 5.9, 6.0, 6.0 | 5.6, 5.4, 5.8 |
| signed | burst, seconds | 95.2, 94.5, cut off | 93.5, 94.6, 91.5 |
| | p99, ms | 333, 83, cut off | 73, 70, 292 |
| | join, seconds | 74.1, 66.3, cut off | 63.7, 65.5, 68.3 |

That run was cut off by our limit of 30 s. The signed burst is no cheaper. The new program's third turn had the worse unsigned delays, and that the host alone caused them was not shown.

## Not tried

- **Signed frames** were not profiled again. [Their roofline](signing.md#roofline) stands: three quarters of a frame is the lab's kernel.
- **Bundles for each session thread** would spare steering its 2%, and a wake-up. But an ingress node does not know how another node divides its slots.
- **Sending without a copy.** A packet socket has no `MSG_ZEROCOPY`, and a transmit ring only moves the copy to us. AF_XDP has no segmentation offload.
- **A longer interval** saves frames in proportion, and adds to every delay.
