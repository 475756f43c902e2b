# Links between nodes have credit

## The problem

One UPDATE of 20 KB ended every session of the cluster. Its export became chunks of tens of megabytes,
which all sessions put into their journals at once. A link with 128 MB waiting was closed, was then
given all of it again, and no KEEPALIVE committed meanwhile. [Smaller chunks](chunk-size.md) only move that
limit: enough update groups fill any link. The same was true of the other things that peers can make
long, and each went in one message: a shard's routes, a shard of the Loc-RIB, a joiner's first order.

Three rules stopped everybody for one. A full feed stopped all parsing. A standby with 8 MB left to parse
took no orders from anybody. And a joiner's routes were sent only below 128 KB of backlog, which a busy
link 40 ms long never reaches.

## How much may be in flight

| | for | against |
| --- | --- | --- |
| A fixed window | simple | 128 KB is 26 Mbit/s at 40 ms. 4 MB is a second of queue at 30 Mbit/s, for each link. |
| What the socket takes | no code | The kernel takes megabytes, and nothing overtakes them. The simulator would not see it. |
| What the link delivers in its round trip and 25 ms | one rule for any rate and distance | It is an estimate, and a slow processor looks like a queue. |

We took the third (`cluster/src/links/credit.rs`). It is the rule of FAST TCP, between 16 KiB and 4 MiB. The journal, the
feed, the log, the API's lane and the copy of a Loc-RIB all use it. In a model of one link it fills 90% or more
of 10 to 600 Mbit/s, at 0 to 200 ms, with under 50 ms of queue.

Where the node's speed is known, [that caps it](declared-rate.md).

Two guesses were wrong.

- The first rule counted the bytes acknowledged in the last round trip, and counted twice what came back at
  one moment, to excuse a starved processor. But a queue in the *other* direction also bunches
  acknowledgements. Five simulated nodes at 30 Mbit/s raised each other's credit until round trips were
  340 ms. Now the credit falls whenever the round trip is too long, and only what the *receiver* got in one
  go excuses that.
- Even that was too generous. A narrow link delivers 64 KB in one go when the sender's card segments for it.
  Ignoring batches of that size took the median queue of a real node at 30 Mbit/s from 130 KB to 85.

A far link may queue for one round trip, up to 50 ms. Delay that varies by more than that is taken for a queue, and
leaves a link with little credit.

A link may also grow longer. At first the round trip was the shortest of the last ten seconds, and for that long
a link that had gained 40 ms carried 0.5 MB/s where it could carry 7. Now it is the shortest of the last 0.4 to 0.8 s, among
what did not wait behind the link's own bytes. A queue that other links keep up looks the same, so we feared that links would
raise each other's queues without end, and the round trip may rise by 200 ms at most. They do not: in 30 s of overload,
five simulated nodes at 30 Mbit/s stayed between 50 and 100 ms.

## Who goes first

Output is now let in by [wants and offers](threads.md#gates-on-output), in place of the room and the overdraft described here.

A slot's journal is one sequence, so a KEEPALIVE cannot pass a batch of its own slot. So little is let *in*:

- **Output.** A session pulls only while less than half the credit waits for its standbys' links. So about one
  chunk waits, however many sessions have something to send. One that may not pull has nothing waiting, and sends
  its KEEPALIVEs. Sessions ask in the order of what they have lately cost.
- **Input** waits in the session, unacknowledged, beyond a quarter of the credit for each slot. A peer with under
  1 KiB outstanding never waits.
- **Slots** have a queue each, and take turns of the credit, at most 128 KiB, in parts of 8 KiB. A slot with under 2 KiB under way needs no credit.

At first a chunk crossed with the batch that named it. In the simulator, at 30 Mbit/s, an ACK for another peer of
the same slot then took over 400 ms. Now a chunk goes ahead, with every other part of the link, and the session holds its
output's record back until the chunk has left. Its input passes that record. Whatever changes the session's state does not, and takes the
record along. That ACK now comes within 250 ms. So a KEEPALIVE waits for what is in flight, and for its own session's data.

A session needs room on two links at once, which two busy links may never have. So it may overdraw one of them by
about a chunk, if the other has room.

## Joiners

Commits used to wait for a joiner from its first order on. That order holds up to 4.5 MB of input for each session,
and the slot's KEEPALIVEs waited behind it. Now the joiner gets every batch but is waited for only once its routes have
left, and the log hears of it only when it holds all that had committed by then. We had feared a race at that switch.
There is none, as one thread does both. The routes keep half the credit queued, and take turns like any slot's orders.

That left a restarted node at 50 ms waiting up to 15 s for its copies in the simulator, flood or no flood. Even an empty slot
takes four round trips, and only four were copied at a time. Now sixteen are, and a link carries the routes of one at a time.

## One peer pays

When a channel of the feed is full, a session with under 8 KiB unconfirmed still parses. A standby that is behind
goes on taking orders. It names the sessions that have more than their share left to parse, and their owners keep those
peers' windows shut. Stopping the owner's parser instead would have held up every withdraw barrier.

## The log

Credit on the log's lane showed two more things, both with five simulated members at 30 and 100 Mbit/s. A round
commits with a majority, so the follower with the least of the leader's link fell 4 MB behind, which took more than the two
seconds after which a node is taken out for lagging. Rounds now wait for a link that has not taken an append in 300 ms,
and are at most eight times the least credit. And a busy leader is replaced after 48 ms of silence, which its own full
link can cause. A leader whose messages wait for credit no longer asks for that haste.

The leader sends the same bytes to every follower at once. With sixteen simulated nodes at 30 Mbit/s, fifteen credits of 64 KiB queued for 180 ms,
and two leaders in a row were replaced. The log's links now start with 256 KiB between them.

Unused credit was kept for 200 ms. In the simulator, two links with 500 KB each had been idle for 110 ms when their card fell to
30 Mbit/s. The next flood queued for 160 ms, and took the node out. A near link earns its credit again within a millisecond, so it now keeps it for 50 ms.

## What is left

A card that narrows while its links are busy still gets their whole credit at once.

Each link finds its credit alone. When a node's links all start at once, their queues add up for a round trip. At
30 Mbit/s that is up to 130 ms, on top of what [the sessions' window](one-window.md) queues, and 160 ms of silence
takes a node out. A credit for the whole card would cure it, but one dead or slow node would then use up everybody's.

## The rules in full, at ff4447b3

Every link between nodes has *credit* (`cluster/links/credit.rs`): it may have in flight what it delivers in one round trip and
25 to 50 ms more. Whatever is long crosses it in parts of 8 KiB, and a link is never closed for being full. Its producers stop instead.

- A slot records input and output only while the links to its standbys have room. All slots' shares add up to about twice a link's credit.
- An offer reaches its session only when its chunks have left for the standbys, and the session asks for no more meanwhile. Slots take turns at a link, and small records need no credit. So a KEEPALIVE,
  or the commit behind an ACK, waits for little more than what is in flight.
- A full feed stops the parsing of sessions that have much to feed, and of no others. A standby that cannot keep up with one
  peer has that peer's window shut.
- A joiner's routes take turns with the rest, and leave most of a narrow card to the standbys. Commits wait for the joiner only once it has them, and its backlog has left.
- While slots wait for a standby's link whose credit a queue has cut, the feed to a joining node and a copy of the Loc-RIB keep about half that credit in flight.
- The log's appends wait for the slowest link, and a long configuration goes through it in pieces, between decisions.
