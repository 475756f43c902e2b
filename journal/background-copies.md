# Renewing copies without delaying changes

## The problem

Two seconds after a death, slots get new standbys and shards are read by theirs. On five nodes in a burst, the p99 around the death was 77 to 101 ms, and that of the whole phase 220 to 274.
The slowest changes, of 0.7 s, came with the renewal.

Both copies were bounded only by a link's credit, which is up to 4 MiB, and a journal's link acknowledges an order before the sessions have stored it. A trace showed the joiner's
sessions taking 10 to 22 ms of processor time for one step's orders. A shard's read asked all slots at once, so live routes queued behind a whole shard: 16,000 paths at the reference load, and 78,000 at 20 million.

## The options

| | |
| --- | --- |
| Smaller steps at the sender | Tried earlier, with no gain: the queue is at the receiver. |
| A fixed rate | On paper. It is too slow on an idle cluster, where a missing copy is the only risk, or too fast on a busy one. |
| A lane of its own | On paper. A copy's routes must keep their order with the journal and the feed. |
| **A window up to the stage that stores the routes** | The copy goes as fast as the receiver has time for. |

## The decision

The window is 64 KiB, and 4 MB/s times the round trip (`node/copying.rs`).

- **A slot's joiner** echoes a mark behind every 32 KiB once it has stored them. Storing is cheaper than import, so it gets two windows.
- **A shard's reader** asks a few slots at a time. Shards are alike, so a slot's last answer tells the size of its next, and no message had to change. One slot's answer is never split, so a
  peer with ten million routes still sends 40,000 at once. A reader that becomes the owner asks all the rest at once.

## Figures

Five nodes, 1,200 clients and 80,000 updates a second on 32 cores, in one run with the leader killed: the phase's p99 was 36 ms, and the slowest change during the renewal 83. All copies were back 1.5 s after it began.
The two windows were not timed apart, and [bug 677](bugs/flow/bug-677-busiest-source-waits-for-its-timer.md) was mended in the same build.

**Between sites it is not enough.** With a site of 16 nodes lost, the slowest changes rose from 0.4 s to 1.2 s when the renewal began, and stayed there until the burst ended.
The cause was not traced. Sessions [then left](streams-beside-copies.md) their shared stream while their slot had a joiner, and after a site's loss every slot gets one.
