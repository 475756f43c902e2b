# End-of-RIB for a client that is slower than the churn

This is the export of 0.1.0. [The exact export](exact-export.md) has replaced it.

## The problem

A restarting peer drops, at End-of-RIB, every stale route that it has not been sent again. So does any peer at the end of an enhanced
refresh. A big pass leaves out what changes before its turn, and so both markers waited for a pass that left nothing out. A client that is
slower than the churn never has one. Routers that choose no path before End-of-RIB then wait for their own timer.

## Options

| | |
| --- | --- |
| Send the marker after a fixed time. | The peer would drop the busiest prefixes, which are the ones left out of every pass. |
| Send what an entry held when the pass began. | Only the history knows that, and it waits for no slow client. |
| Send an entry as it is now, in every pass. | A pass is in the order of attributes, for packing. An entry that changes can move behind the cursor, and a pass that is planned again misses it. |
| **That, in one pass which is in the order of the prefixes.** | Chosen. Each prefix has one position, on every node and whatever it holds. |

This *closing* pass covers all that changed since the last one began, and so all that was ever left out. It announces each entry as it is
when its turn comes. At first it left withdrawals to the next pass, which was wrong: the marker makes them ([bug 236](bugs/deciding/bug-236-marker-overtakes-barrier.md)). Every chunk
of the pass is at least as new as its end, and the next pass ends no earlier than the newest entry that was sent, so nothing steps back.

It packs worse, since a chunk holds a few shards and not a few sets of attributes. So it is not the rule. A client has 5 s
from the end of its table, or of the refresh, to catch up the usual way. The marker then comes at the latest after the pass that it is
in and one more.

## Repeats

The next pass covers all that changed after the closing pass's end, and so would send again what that had sent early. A peer
would not mind, but P1 promises no duplicates, and our own judges count them. The cursor cannot hold a moment for each chunk. So the session
keeps eight bytes for each such route, and its next pass is encoded for it alone and leaves them out. The slow client pays for that. The list
[moves with the session](bugs/export/bug-87-repeats-after-a-takeover.md). Beyond 1.3 million such routes on a node, some are repeated, as in any pass that the history does not reach.

## What was seen

Three nodes, and a feed that changes all of its 30,000 prefixes about once a second. A client reads 400 KB a second.

| | before | after |
| --- | --- | --- |
| End-of-RIB | none in 60 s | after 13.5 s, with all 30,000 prefixes before it |
| End-of-RR | | after 16.1 s, with all 30,000 between the markers |
