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
