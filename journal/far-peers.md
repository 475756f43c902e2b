# Far and lossy peers

## The problem

Each connection halved its window for every loss, as Reno does. In `far-clients` a full table to a client at 100 ms with 1% loss
took 138 s. A far peer's own table came in through a fixed window of 512 KiB, which is 5 MB/s.

## The choice

- **A loss alone proves nothing.** The window is cut when round trips have grown twice in a row, when a loss comes with a queue, or when
  more than 5% is lost. It then becomes about what the path was seen to hold, and grows faster with each calm round trip.
- **Losses are found by the order of sending** (RFC 8985), so a lost retransmission costs a round trip and not a timeout.
- **A window is spread over its round trip.** A sender has 64 KiB or 4 ms in hand, so a near peer or a small pass never sets a timer.
- **The receive window follows the round trip**, up to 8 MiB, from the room that is left when every session has its 512 KiB.

BBR was weighed on paper, and not built. It sets a rate from what was delivered, and a BGP session is nearly always held back by something
else: export, the peer's parser or [the node's window](one-window.md). A window that only grows while it is used needs no rules for that.

## Figures

On virtual time (`crates/tcp/tests/budget/far.rs`), 20 MB at 100 ms:

| loss | Reno, s | now, s |
| --- | --- | --- |
| none | 1.45 | 1.30 |
| 0.1% | 25.7 | 1.45 |
| 1% | 127 | 1.57 |
| 3% | 234 | 3.4 |

Through a link of the client's own, at 100 ms:

| | Reno: used, resent | now: used, resent, longest queue |
| --- | --- | --- |
| 10 Mbit/s, a queue of 10 ms | 26%, 0.9% | 89%, 5.7%, 10 ms |
| 10 Mbit/s, 50 ms, and 1% loss | 12%, 1.0% | 98%, 1.7%, 50 ms |
| 10 Mbit/s, 2 s | 88%, 33% | 99%, 0, 135 ms |
| 50 Mbit/s, 10 ms | 39%, 0.1% | 60%, 2.0%, 10 ms |

`far-clients` has kernel peers. In one run on an overloaded machine the lossy client's table took 1.8 s, and those of 36 took 3.2 s.
A near client's took 0.20 s among them, and 0.57 s alone, when it was the first to have it encoded. The far peer's table came in within 3.0 to 3.5 s,
and a near peer's within 2.7 s, so there the processors were the limit.

## Wrong guesses

- Our receiver holds its SACKs back until a commit, and then named only four blocks. A sender that finds losses by order took the
  others for lost, and sent 4.5% again on a path that lost 0.5%. Now every block that has changed is named, the lowest first.
- A tail probe at first spoiled the timing of the whole flight. On a path that had become longer, no round trip was ever measured again.
- We took any two segments lost in a row for a full queue of our own. At 3% loss that is common, and the node's window stayed shut.

## What it costs, and does not do

A shallow queue on the way loses up to 7% of what we send, and a Reno flow that shares it will get less than we do.

A successor starts again from 64 KiB, and doubles that in each round trip. It knows from the journal how far away a peer is
that sends in bulk, so that peer keeps its wide window.

A peer that acknowledges what has not reached it hides our link's queue. On virtual time one such peer took the whole link from
three others. Once it acknowledges a byte that was never sent, its ACKs no longer speak for the link, and it gets an even share.
One that never guesses too far [is not found out](bugs/flow/bug-86-blind-acks.md). That would take a segment withheld on purpose.
