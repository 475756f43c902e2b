# Draining a peer, and originating routes

Draining a PE took a hand-written policy that replaced its `import`, and blackholing took a second daemon. Both are now edits of the configuration's text,
so saving, history, rollback, audit and the hand-over needed nothing new. The history also names the drains and routes that commands made, and a file that lacks those does not undo them.
Both keys are left out when empty, as 4833e38c refuses them: undrain and remove before handing back to it.

## Drain

A drained address gets a copy of its group, whose two policies end in one more step. It is no `[[peer]]` entry, as that would take it out of its range's `max_sessions` and make it active.
The step is no term either, as a term cannot follow those that accept. Memberships and BGP-LS are left alone.

- **A drain can take a route away.** The alternative may be one that a client's export policy refuses. So the drain is previewed on the whole table, and refused for a single loss.
- **The alternative often does not exist yet.** FRR, as a second PE, announces its backup only after it has read the drained path. So the command waits for a receipt, lists, waits two seconds for as long as the list shrinks, and then waits for a receipt of what it has listed.
- **With an RD for each PE, every VPN route stays best.** A route has an alternative if routes of other RDs cover all its targets.
- Import changes, so every shard is read again. Tagging paths in place would spare that, but undoing it needs the LOCAL_PREF as it was.

## Own routes

These were weighed, and only the last was built.

| option | why not |
| --- | --- |
| Export adds them, as it does the default route | Best path, ADD-PATH, `explain` and BMP would each need a second logic. |
| A session without a connection, in a slot | It needs the journal, a replay and a place in the hand-over, and still a copy on disk. |
| Entries of their own in the log | An addition would need no policy version. But the disk, the history, previews and receipts would all need a second kind of change. |
| **The configuration is one more source's Adj-RIB-In** | Chosen. A shard takes the difference as input when it takes a version. It needs no read, and a withdrawal waits for the barrier. |

The price is that of any change: each node reads the whole text, and each shard walks its routes once. So there are 10,000 at most, added a few a second. Expiry is a change too, which the leader makes.
It waits for no disk, and a cluster that has just formed makes it before it serves. A preview tries the one prefix.

