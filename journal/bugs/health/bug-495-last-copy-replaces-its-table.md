# Bug 495: a last copy that had skipped part of the log ended its sessions

**Seen.** An attack on exact views, before any release had them. Of seven nodes, the three that held a prompt client's session were paused for 6 s while a feed sent more than the log keeps. The first to return copied the Loc-RIB anew,
which has only live routes, so it could not tell what the client held and sent a Cease.

**Options.** A longer log while a slot has no copy in service only moves the limit, and costs every node memory. To apply the copy to the old table as a difference would have to reproduce homes, fallbacks and barrier marks in place.

**Fix.** The node keeps its former table until the new one is whole, and takes each view that its sessions name from that, as a transfer whose base is the empty table (`exporting/former.rs`). A key that now has
another home gets a retired row.

**Tried.** To retire the keys that are gone, too. The search refused that: one that returns is then withdrawn first, though it has not moved.

**Test.** `late_last_copy_ends_sessions.py`, and the step `skip` of `export/tests/search`.

**Left.** Such a node has two tables for a moment, and the second is not counted in its budget. A session still ends if the former table had not reached its newest view. If export rules changed in the skipped part, the peer can be sent routes again,
and a key that moved and was withdrawn in the skipped part is a move only on the other nodes. A new standby that still has its row then asks for the transfer again until that is freed.
A session ends if it is taken over, before its peer has caught up, by a node whose past of that view is another (below).

## Two pasts of one view

The fix left a wrong answer. A node that has skipped dates the moves of that part all alike, and does not see a key that moved and was withdrawn, or moved and came back. A node that followed the log does.
Export takes every row that was retired up to the peer's newest view as withdrawn. So if one node had served the peer, and the other took over with the same view from its own table, it left out a withdrawal or an announcement, or
repeated one. That goes both ways: a slow bystander that held the same index was as exposed on the node that had skipped. The search had hidden it, as its `skip` replaced all tables. With the other nodes kept, two of its three kinds failed within 150 seeds.

| option | why not, or why |
| --- | --- |
| Retire every key that is gone | A key that moved and came back still differs. |
| The joiner always fetches the owner's past | A table has one value for a row and an index, and its own sessions may need theirs. |
| The joiner does not count until the peer has moved on | It costs every join a round trip, and a stalled peer would leave its slot without a standby. |
| **The session records which past it was served by** | One number in each delta, zero but after a skip. A table with another past gives a Cease. |

A skip matters only once the peer has heard of an index after its start, so any node may serve a peer that has not. A joiner that lacks the view gets its skips with the old values, and keeps the session (`loc_rib/skips.rs`).

## What is left has a case

`skipped_log_ends_a_later_takeover.py` ended the session in two runs of two, and its control passed twice. It takes three paused nodes, a slow client, and then the death of the one that returned.
No fix was tried beyond the options above: a table holds one past for each view, so a standby that keeps the other past for its own sessions can only close this one or answer wrongly.

**No other option is in sight.** The session's three copies were out together, which is beyond P1, and then its only server died too. To serve it from the other past can leave a withdrawn route at the client.
The Cease is the safe outcome, and the client gets a right table in its next session.
