# What a signature costs

## The problem

A TCP-MD5 signature covers one segment, so the NIC cannot cut a frame of 64 KB for us. Kestrel's join becomes 18 million frames, each
hashed and sent by itself, and a burst about a million a second. The join took 28 s against 2, and the two bursts' p99 was 4.2 and 7.8 s.
A burst needs 95 MB/s from each node, whose one thread for sessions sent 66. The manual advised doing without signatures.

## Roofline

These are the µs of processor time for one full segment, from a profile of 8 nodes and 600 clients on a busy EPYC.

| whose | what | µs |
| --- | --- | --- |
| ours | cutting, copying and hashing (one by one: 2.8) | 0.7 |
| ours | `sendmmsg`, until the frame has left | 1.7 |
| the lab's | the peer's MD5 check | 2.3 |
| the lab's | veth, the bridge, the rest of the peer's TCP, and its ACKs | 4.8 |

Over veth the sending thread runs all of that, so the lab's `cpu s` charges it to the nodes. `scripts/bench/whose_cost.py` tells the two apart.
An even burst so takes 10 of the machine's 32 vCPUs in sending alone, of which 2.4 are ours. A plain one already keeps about 25 busy.
The join cannot take less than 5.3 s here, before any ACK is read.

## The choices

**Hash side by side** (`wire/md5_lanes.rs`). Vector lanes hash 16 segments at once, whatever their sessions. There is one implementation, on `fearless_simd`, with no `unsafe` of ours.
One wrong signature stalls a session, so a process uses vectors only once it has seen them agree with the `md5` crate. It has not been run on ARM.

| with its copy, on a busy EPYC, ns | one by one | SSE2 | AVX2 | AVX-512 |
| --- | --- | --- | --- | --- |
| a full segment | 2,849 | 633 | 403 | 384 |
| a bare ACK | 165 | 48 | 43 | 41 |

**Input is still checked one by one.** It is nearly all bare ACKs, at most 30,000 a second for a node, so lanes would save 0.4% of a core. A full table of 25 MB would gain 40 ms.

**Cut and sign late** (`wire/batch.rs`). A worker gives out one value for a transmit, signed or not. So its step no longer needs to count a signed byte as 32.

**Send on other threads** (`stratus/packets/senders.rs`), each with a socket that nobody polls. On the worker's socket the kernel woke `epoll` for each frame, which was 3% of sending.
A job carries the end of the lease. Dropping what has waited 20 ms, as the worker does, would turn each delay of the scheduler into a retransmission timeout.

**Stretch the advertisement interval** in proportion to the senders' measured load (`node/exporting/interval.rs`). A multiple of the last pass's time, as tried before,
has no fixed point when the bytes alone take more than that share. It then always runs to its bound.

**Gather bare ACKs at the ingress node** for 2 ms while many peers are heard (`steering/door/forwarder.rs`). Sixteen nodes each sent up to fifteen bundles every 0.3 ms, and each woke a worker.

**Let the lab's listeners read once a millisecond** while they are busy. Each segment used to wake one, on the node's processor. This is a gain of the lab and not of Stratus,
so compare versions under the same lab. It can only add to a recorded delay, and Linux still checks every signature.

## What each gains

Kestrel with 200,000 prefixes and bursts of 3 s, on 32 vCPUs. Each row adds to the one before. They are single runs, of two seeds, and the host was noisier for the second.

| | join, s | the nodes' and the peers' processor time for it, s | skewed p99, ms | even p99, ms |
| --- | --- | --- | --- | --- |
| cut late, hashed one by one | 4.5 | 78 + 19 | 713 | 2,859 |
| side by side | 4.2 | 70 + 18 | 292 | 2,384 |
| two senders | 3.6 | 85 + 16 | 429 | 1,913 |
| the interval | 3.6; 3.9 | 83 + 16; 88 + 16 | 302; 646 | 1,363; 2,320 |
| the lab's listeners rest (second seed) | 3.2 | 80 + 7 | 519 | 1,274 |

**A wrong guess** was that sending was all that limited the burst: half a second remained. We suspected TCP's common window, as passes that skipped it nearly halved
the p99, but a trace showed it at 1 to 3 MB and often not full. [Trusting the card with what has lately left it](../experiments/trust-a-fast-card.patch), in place of 256 KB a step, gained nothing.
Much of it was the sources' credit, which shrinks when a trip takes over 50 ms.

These single runs have all the choices above, the shared stream, that patch, and as a trial a credit that allows trips of 200 ms. The host was noisy, most of all for the last two rows.

| | join, s | skewed p50/p99, ms | even p50/p99, ms |
| --- | --- | --- | --- |
| the full table, with bursts of 4 s | **13.9** | 93/209 | 919/1,418 |
| 200,000 prefixes | 3.2 | 75/188 | 317/985 |
| without that patch | 2.9 | 68/150 | 486/801 |
| without senders, and so with a fixed interval | 3.8 | 110/246 | 488/1,001 |
| with a fixed interval | 2.8 | 63/145 | 371/1,277 |
| with credit for trips of 50 ms | 3.5 | 328/533 | 1,151/2,179 |
| on 5 nodes | 4.0 | 63/228 | 127/413 |

**The join meets its 15 s, and both bursts miss their 100 ms.** The stretched interval's gain is within the noise. Nodes and peers keep 27 of the 32 vCPUs busy in a burst.

| processor time by `whose_cost.py`, s | the nodes' own | the lab's, charged to the nodes | the peers' processes |
| --- | --- | --- | --- |
| join, 200,000 prefixes | 31 | 40 | 3 |
| skewed burst of 3 s | 37 | 21 | 8 |
| even burst of 3 s | 59 | 30 | 11 |

These include the nodes' idle time while the lab checks. So the nodes' own time is still most of a burst, and little of that is signing.

## Where an even burst waits

At fb308426 the signed `burst-wide` had a p99 of 729 to 3,668 ms, against 25 unsigned. **It is not fixed.** The machine is five sixths busy, half of that for the lab.
Our own flow control takes the resulting scheduling delays for queues, and holds output below the rate that the burst needs.

[A patch](../experiments/signed-burst-trace.patch) counts what is sent, and switches limits off between the bursts of one run:

    SECS=4 ARGS='--signed --prefixes 400000' python3 scripts/bench/segments.py 86001 w w:12=1 w:0=8000,1=16000,3=4,5=1

These runs had 16 nodes, 1,200 clients, 400,000 prefixes and bursts of 4 s, on 32 vCPUs that ran nothing else. The seeds were 86001 to 86003.

### The roofline, and whose cost it is

A client needs 1.2 MB/s, or about 850 full segments a second. That is 90 MB/s from each node, and a million segments a second in all. So a core below is also a microsecond for each segment.
These are three profiles of the whole machine, of about 2 s each, with all limits off so that the full rate flowed.

| whose | what | cores |
| --- | --- | --- |
| the lab's | MD5 in the peers' kernel | 4.8-5.0 |
| the lab's | veth, the bridge and the rest of the peers' TCP | 4.3-4.5 |
| the lab's | the peers' processes | 4.0-4.5 |
| ours | routing threads | 6.6-7.5 |
| ours | sender threads: cutting, hashing and `sendmmsg` | 3.8-4.1 |
| ours | Raft's threads, and forwarding at the ingress nodes | 2.6-2.7 |
| | idle | 4.8-5.5 |

So a node's own cost is 0.85 cores, of which signing and sending are 0.25. Seven tenths of a sender thread's time is the lab's kernel.

### What is sent

These are for one node and one second, over six bursts of the unchanged program.

| | count | verdict |
| --- | --- | --- |
| payload | 64-83 MB | below the 90 that are needed |
| full segments; short ones | 43,000-55,000; 3,300-4,200 | perfect packing would save under 8% of frames |
| ACKs that come back | 4,900-5,600 | one for ten segments |
| tail loss probes; retransmitted bytes; timeouts | 18-39; under 5,000; none | no loss to speak of |
| turns refused by a connection's own windows or pace | 29-129 | rare |
| output that came from the shared stream | 88-100% | clients stay on it |
| passes of all streams | 151-173 | |
| turns given | 3,500-4,300 | each after a mean wait of 3.5 to 9.6 ms |
| turns refused for the NIC's 256 KiB a step | 7,600-12,300 | |
| turns refused by [the common window](one-window.md), of 2.0 to 2.6 MB | 7,900-19,900 | the mean round trip is 13 to 17 ms |
| pacing tokens that found the peer's credit used up | 72-89% | a trip takes 70 to 234 ms |

The p99 rises with that trip. Under about 55 ms the busiest peers mostly have credit, and the skewed burst had 87 and 94 ms. Beyond it their input waits at the source.

### What was tried

Each figure is the p99 of one burst, in ms. Rows took turns within a run, always in the same order. The second series also had a trial of credit between sites, which should not act in one room.
In its first two runs the host took 4 to 26 s of processor time from each burst, and otherwise at most 3.

| | first series | second series |
| --- | --- | --- |
| unchanged | 291, 1,390, 898 | 3,383, 1,382, 519 |
| [the NIC is trusted with what has lately left it](../experiments/trust-a-fast-card.patch) | | 3,656, 1,369, 340 |
| a NIC that empties between two steps keeps what it has earned (7e6f84ba, [taken for unsigned tables](figures-of-0.2.md#the-last-five-changes)) | 255, 1,558, 1,016 | 1,348, 1,328, 251 |
| that, and the thread's last two steps do not count as a queue | 328, 1,158, 894 | |
| that NIC, and four times the least rate of input | 281, 2,417, 1,176 | |
| that rate, no limit for the NIC, a fixed window of 16 MB, and no stream ended for a full link | **115, 497, 358** | |

Lifting one limit moves the wait to the next. Lifting all gains a factor of 2.5, and still misses 100 ms: round trips grow to 18 to 34 ms. Those limits protect heartbeats on slow links, so they stay.

**A busy thread cannot fill a fast NIC.** An idle NIC is given 256 KiB. The next step still finds those bytes there, and the one after finds none and starts afresh.
On virtual time, with 60 clients behind 300 MB/s:

| | link used with steps of 2; 4 ms | longest queue, ms, if the NIC falls to 30 Mbit/s in a burst, with steps of 2; 4 ms |
| --- | --- | --- |
| unchanged | 23%; 11% | |
| steps do not count as a queue | 24%; 12% | 83 |
| that, and trusted with what has lately left | 98%; 96% | 304 |
| that, and it keeps what it has earned | 96%; 92% | 93; 534 |
| it only keeps what it has earned | 94%; 60% | 88; 83 |

A node is taken out after 160 ms, so of the three that gain, only the last is safe here. In an unsigned flap on 3 nodes, it cut a worker's steps from 2,900-3,700 to 1,500-2,100.
It is not in the program: the signed burst gained nothing clear, and the simulator's suite was not run to its end with it.

**Wrong guesses** were short segments, the cost of ACKs, retransmissions, clients that leave the stream, and then that the 256 KiB were the cause.
Whether the same limits explain [the separate machines](own-hardware.md) was not tested.

## Unsigned frames

| skewed and even p99, ms | 16 nodes | 5 nodes |
| --- | --- | --- |
| sent by the senders | 38, 28 | 48, 30 |
| the same, with no gathering of ACKs | 64, 48 | |
| **sent by the worker** | 32, 27 | 45, 24 |

Before the stream it was 123 and 73 with senders, and 62 and 74 without. So only signed data is handed over. A prototype on 5 nodes and 375 clients had gained a quarter
(0.57 to 1.47 times the p99) from handing over everything, which may hold where nodes have cores to spare.

## An earlier attempt

[The shelved patch](../experiments/day-two-and-speed.patch) had lanes in plain Rust with `unsafe` dispatch, a second thread that only sent, and input checked side by side. With the full table, in three runs each:

| | join, s | the nodes' processor time for it, s | burst p99, ms |
| --- | --- | --- | --- |
| one by one | 21.2-23.4 | 365-397 | 2,099-3,478 |
| side by side, and pacing that survives a long trip | 16.9-19.6 | 291-329 | 386-894 |
| and an interval of a multiple of a pass's time | 16.8-17.7 | 283-295 | 185-353 |
| and the second thread | 15.6-15.8 | 305-308 | 85-122 |

Of the time charged to the nodes in that join, 58% was the lab's. `--target limit --signed`, which is the kernel's TCP writing ready-made bytes, took 35 s and had a p99 of 1.6 s.
Before that, the crate `md5-many` saved a fifth of the nodes' time in a small join (11.7-12.4 s to 8.9-9.6). We left it out, as it was an alpha and much of it `unsafe`.

## Not tried

- **Fewer system calls.** Frames already leave 64 at a time. A transmit ring or AF_XDP could win only a part of 1.7 µs.
- **Hashing a chunk once for all clients.** The addresses come first in what is signed, so no two hashes share a beginning.
- **Dropping ACKs that a later one covers** at the ingress node. It does not check signatures, so a forged ACK could displace a true one.
