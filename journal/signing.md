# What a signature costs

## The problem

With TCP-MD5 on every session, Kestrel's join took 16.7 s and 266 s of processor time, against 1.3 s and 22 s
unsigned. A signature covers one segment, so the card cannot cut a frame of 64 KB for us.

We profiled a smaller join: 4 nodes, 120 signed clients and 1.29 GB, on a busy 32-vCPU Xeon. Of the nodes' time,
about a fifth went into our own MD5, and about half into `sendmmsg`. But 84% of the latter came after the frame had
left us. Over veth the sender also runs the bridge and the peer's TCP, whose check of the signature cost as much as our
signing did. That is the lab's cost, which a node with a real card does not pay.

## The choice

The segments of one transmit are equally long, so vector lanes can hash them side by side. `md5-many` does that:
0.29 µs a segment with AVX2, in batches of 22, and 1.7 µs with SSE alone.

| three runs each, in turn | one by one | side by side |
| --- | --- | --- |
| the nodes' processor time, s | 11.7; 11.9; 12.4 | 8.9; 9.5; 9.6 |

Our MD5 fell to about a tenth of what it was, and yet **we sign one by one**. The only library that we found for it
is an alpha, much of it `unsafe`, with paths for processors that we cannot test, and one wrong signature stalls a
session. That is too much risk for a fifth. [The patch](../experiments/side-by-side-md5.patch) is kept for when it has matured.

## Not tried

- **Fewer system calls.** Frames already leave 64 at a time, and all of `sendmmsg` before the frame left was 8% of the
  nodes' time. A transmit ring could win only a part of that.
- **Hashing a chunk once for all clients.** The addresses come first in what is signed, so no two hashes share a beginning.

As it stands, in two runs each of `smoke --clients 200`, without and with `--signed`, on three nodes of a busy machine:

| | unsigned | signed |
| --- | --- | --- |
| 82 MB of tables to clients: time | 0.06 s | 0.38-0.48 s |
| and the nodes' CPU | 0.2 s | 1.1-1.2 s |
| a burst of two seconds: the nodes' CPU | 3.3-3.8 s | 3.5-4.1 s |
| and its p99 | 11-13 ms | 15-28 ms |
