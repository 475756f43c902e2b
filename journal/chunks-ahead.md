# No commit waits for a chunk

## The problem

A slot's journal is one queue, and a record carries any chunk that its reader lacks. Offers waited for their chunks to cross first, so that was meant to be rare.
It was not, in four cases, and KEEPALIVEs then waited behind up to 124 MB ([bug 3020](bugs/flow/bug-3020-forgotten-chunks.md), [bug 3021](bugs/flow/bug-3021-returning-node-ends-sessions.md)).

1. A standby keeps only so many chunks, and those of waiting offers were the first to be forgotten.
2. Chunks went ahead only to standbys, but commits also wait for a joiner at the end of its copy. They did so at once, too, if it fell 8 MiB behind.
3. While a slot had a joiner, its journal carried the slices of passes, to the standbys as well.
4. A new owner sent its tail and its members' last passes to both standbys. Chunks are named per link, so all crossed again.

## The rule

**No order that a commit waits for names a chunk of UPDATEs that its reader lacks.** Every run of the simulator asserts that, at each turn of each node.

- **Offers carry a proof.** `SentAhead` names the replicas for which the chunks have left. A session takes an offer only if that names every replica that commits wait for, or are about to. Otherwise the offer goes back to replication.
- **The proof is the pin.** Each link keeps the chunks for as long as the proof exists, which is until the record has been queued or the offer is dropped, wherever that happens.
- **Pins fit the standby's share.** Once they fill three quarters of it, offers wait, with nothing pinned on any link, so no two wait for each other. One that adds at most a frame still passes, as do all that share chunks which are there already.
- **Commits wait for a joiner last of all.** First chunks go ahead to it, then it is sent passes, then members record the earlier ones, and then those slices leave. Its orders take their turns with other commits from then on, and not with copies.
  Meanwhile no session of the slot joins a stream, since a joiner that has not heard of a member drops its passes.
- **A new owner cuts its tail.** Each standby tells it the epochs of its batches and the numbers of its passes. What one of them lacks has not committed and was not sent to a peer, so it is dropped. Each copy cuts its members' last slices from its own passes.

## Why each wait ends

| who waits | for what | it ends because |
| --- | --- | --- |
| an offer, for room | pins to be released | pinned chunks cross at their share of the link, and a slot takes offers as its queues drain |
| an offer that went back | the same | replication has heard of the joiner before the offer, and a new map reaches the sessions before the offer returns |
| an invitation | the joiner's last steps | these need only the link and commits that do not wait for it; a joiner that hangs is taken out or dropped |
| a new owner | the standbys' reports | each sends one when it sees the epoch, and the log drops a standby that does not run |

## What the rule leaves

- A record still grows with its offer's slices, by about 7 bytes for each, or by its length if it is at most 64 bytes. A slot queues only one such record while its link is full.
- A slot whose joiner lags takes no offers, and their pins use room that other slots' tables then wait for.
- A hand-over to another cluster puts each session's unacknowledged output into the shadow's journals, with its chunks. The longest pause bounds that wait, and the old cluster then resumes.

## Options

- **Forget nothing** was the tester's trial. It confirmed the cause, and leaves the standby's memory without a bound.
- **Names for chunks across links** would let a tail name what a standby got from the last owner. But a standby that lacks the last batches may lack their chunks too, and would have to keep a dead node's. Cutting the tail needs neither, and drops unacknowledged input as well.
- **Moving a slot only while its tail is short** helps no death. With the cut, no move sends any tail.
- **Declining invitations** during a joiner's last steps would have export invite again at once, in a loop, as in bug 1790. So they are held.

## Cost

A takeover takes half a round trip more, unless the new owner has no tail and no pass. A copy takes one round trip more.
When the chunks in use outgrow the standby's share, some cross more than once, as before, but outside the journals.

`kestrel-kill` up to `return`, on 32 cores, in turns. Each cell has 1a59e251, and then that with this change alone. No run lost a session.
The machine's host kept its processors waiting for 970 to 2,140 s a run in the first two turns, so only the third is a figure of speed.

| | first turn | second | third |
| --- | --- | --- | --- |
| load, s | 10.5; 11.1 | 8.4; 9.8 | 4.3; 5.4 |
| join, s | 6.6; 3.6 | 4.5; 5.1 | 1.8; 1.9 |
| burst with a death: p50, ms | 2,191; 3,965 | 1,487; 4,878 | 16; 18 |
| its p99, ms | 9,142; 6,423 | 4,489; 7,995 | 35; 38 |
| its p99 around the fault, ms | 1,416; 6,496 | 1,442; 4,350 | 42; 39 |
| takeover, s | 0.33; 0.54 | 0.35; 0.34 | 0.22; 0.14 |
| settled after the return, s | 5.8; 4.7 | 6.8; 5.6 | 3.0; 3.0 |

The load was slower in all three turns, and so was the starved burst's median in both. Neither was traced. `carrier` was cut off after 200 s with both programs, and gave no figure.
