# Bug 2500: with 50 update groups on an encoder, a turn of export can get a starved node taken out

**Mended.** Three nodes with two encoders each send first tables of 30,000 prefixes to 300 clients, each with a policy of its own.
On two to four cores of a busy machine a healthy node is often taken out. All runs that ended within their limit passed the lab's checks.

It is older than [the factored encoder](../../factored-encoder.md). These are the processor times of the exporting thread's longest turn, in the cold start, without LTO. The machine's load changed them twofold.

| | longest turn | a healthy node was taken out |
| --- | --- | --- |
| 2ac45ee2 | 304, 371, 386 ms | in 2 runs of 3 |
| the factored encoder, in turns with that | 534, 478, 451, 372 ms | in 4 of 4 |
| the same, when the machine was calmer | 188 ms | no |
| then with `MOST_WEIGHT` at 3 | 138, 158, 216 ms | not in the first two; the third was profiled |
| with four encoders and a burst: 2ac45ee2, and the factored encoder | 155 and 119 ms | only with the second |

**The cause.** The turn is spent encoding, not applying, and keeps to its counted work. But a weight of 12 allows 12 MiB of small changes and 3 MiB of bulk, once for the streams and once for the wants.
A traced turn of 230 ms counted about 14 MiB, so 16 ms for each, where `MOST_WEIGHT` reckons with 20 ms for a whole step. One step for 48 groups counted 2 MiB.
On a sixth of a core such a turn lasted 3 s. In the one log that we read, the leader then blamed the node's links.

**The fix.** A lower `MOST_WEIGHT` helped little. [Turns now end by processor time](../../turns-by-time.md), whatever the weight, and `crates/rib/tests/long_turns.rs` searches for one that does not.
Whether this took the node out in the carrier's burst is not known: our bursts had no turn over 90 ms.

**The case.** `many_groups_make_a_long_turn.py`, which failed once with each program, and passed with one policy for all. It may pass on an idle machine.
