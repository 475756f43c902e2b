# Loading six million VPN routes

`services` took 25 to 39 s to connect ([before](rt-constrain.md#the-full-load)). The lab's PEs need about 10 s to check the 21 GB that they get,
and one thread needs about 9 s to apply and encode the table once. So 15 s needs input and output to overlap, and each route to be encoded about once.

## What a trace showed

Twice a second, a node logged what it had encoded, by kind of step, and what each session was waiting for ([the patch](../experiments/vpn-load-trials.patch)).

- **Offers waited for the links to the standbys,** for seconds. Replication shared a thread with applying and encoding at both ends, so a link's credit came back only once in a long turn.
- **So every peer fell off the chain** in the first seconds, or never got on it, as its first table waited for the end of the load. Nearly all output then came after all input, in four encodings.

Our first guess was that filters were set late, behind unparsed input. That was a misreading of the code.

## Keeping peers on the chain

Single runs at scale 1 on 32 quiet cores, with the savings of the next section. The first had its cores taken by their host for 104 s in all, so it is only a hint.

| | `connect`, s | between nodes, GB | a node's peak, MiB |
| --- | --- | --- | --- |
| five threads | 41.5 | 10.3 | 2,266 |
| replication on a sixth | 21.9 | 9.0 | 2,257 |
| and offers of 2 MiB | 21.1 | 8.3 | 2,258 |
| and 320 MiB for chunks, with a short chain | 20.5 | 8.5 | 2,424 |
| or 80 MiB, no wait below 1.5M routes, and a floor that waits for followers | 19.2 | 6.9 | 2,238 |
| or 320 MiB, no wait at all, and that floor | 16.9 | 5.9 | 2,101 |

The larger budget *saves* memory: chunks took 72 MiB at most, and no waiting peer pinned 220 MiB of old values.
But never waiting is dangerous. With five threads on 17 busy cores and 800 PEs it took 54 s, against 36 s with the wait. So:

- Six cores get six threads.
- Where a group offers RT-constrain, chunks get a sixteenth of the budget if that is more, up to 240 MiB.
- A crowd waits only once the table is too large for the chain: three million routes at that size.
- While tables grow, a pull may take four times its room of the chain, and the floor waits for the last follower, until old values take half as much as chunks may.
  New routes do not merge, so leaving the chain would save a peer nothing. In churn it does, and there a slow peer still leaves after 2 s.

## The first thread's work

`examples/vpn_bench.rs` has four million VPNv4 routes and 240 peers. These are single runs on a busy machine, in ns for each route. Differences of a tenth are noise.

| | load: apply | load: serve | join | burst: apply | burst: serve | burst: tidy |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1,246 | 556 | 2,814 | 1,420 | 3,767 | 2,051 |
| work by run of routes, tidying by undo entry, one encoder for all classes | 1,140 | 538 | 3,058 | 1,160 | 3,044 | 614 |
| keys and labels copied in whole words, runs that differ in label | 1,010 | 444 | 1,994 | 1,275 | 3,275 | 636 |

Applying waits for memory: a new route is written to its row, the undo log, the index and the list of unproven routes, and moves about once more when its page splits.
Huge pages took 13% off that, and made serving slower. An index that survives a split is the next thing to try.

## The result

All runs of `0a267830` on 32 quiet cores, each with a fresh seed. The earlier figures are those of [the last entry](rt-constrain.md#the-full-load), and were not taken in turn with these.

| | target | before | now |
| --- | --- | --- | --- |
| `connect`, s | 15 | 37, 39 | 14.8, 15.4, 18.4, 18.9 |
| burst, p99, ms | 40 | 127 | 41, 48 |
| `mass-withdraw`, bystanders' p99, ms | 100 | 442 | 628 |
| a node's peak, MiB | 2,048 | 2,294, 2,301 | 2,034, 2,060, 2,213; with deaths 2,252 |
| `services-kill`, p99 around a death, ms | 200 | 623, 449 | 178, 186 |
| `services-large`: `connect`, s; burst, ms | 60; 250 | over 60 | 35.7; 107 |

The slower `connect`s probably have some peers that fall off the chain. We did not trace them.

In `mass-withdraw` the PEs' 13 threads used 11.4 cores, so urgent routes probably waited in their sockets, behind unicast routes that they had yet to check.
Their judge now takes a quarter less time there. Three more runs, of `dc309ed8`, also have several encoders and other changes, and their cores waited 8 to 30 s for their host.
`mass-withdraw` took 108 and 150 ms, `connect` 17.0, 17.8 and 19.7 s, and the burst 49 and 62 ms. The peaks were 2,028, 2,046 and 2,051 MiB.

We have not measured what the sixth thread does to unicast loads.

An independent checker with its own PEs passed twice at scale 1, with moving MACs in order and a node killed in each of its nine steps. It shared eight busy cores with the nodes, so its hold time was 30 s.
