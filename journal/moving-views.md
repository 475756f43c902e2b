# How what a peer holds moves with its session

**The problem.** A peer holds ranges of the table, each as of one log index. Whichever node serves it next must know the table as of those indexes, and the export rules of that time.
The old export asked the whole cluster to remember every withdrawal back to a *horizon*, and rebuilt old rules from the history of configurations. Eleven bugs came from the first, and bug 132 from the second.

The table and the journal reach a standby by different ways. If its table is behind, nothing is lost: a pin in the future is simply kept when it is reached. If it is ahead, the table may forget a view
just before a record names it.

## Keeping a view that no record has named yet

| option | why not, or why |
| --- | --- |
| Keep every change for a fixed time | It rests on a clock. An owner that lags by more gives a wrong answer at a takeover. |
| Pins agreed through the cluster log | That is the horizon again: one stalled peer costs every node, and a session between two nodes is in nobody's report (bugs 100, 110, 203). |
| Keep all from each session's newest view | It needs no message, but a stalled peer would keep every change since, and not one table. |
| The standby notices, and asks for the view | Between the two it counts as a copy and is none. |
| **A floor in the journal** | The owner promises that no later record names a new view below an index. It is applied in order with the views, so only applied records need to be read. |

The floor costs one batch for each slot twice a second while the table changes, and nothing when it is quiet. Every change is kept for about a second.

The owner must not promise past an offer that is still on its way from export to the session. To refuse such an offer would starve a session on a link so narrow that every offer takes longer than the floor.
So export says which wants it has answered, and at which index, and the floor waits for those.

A new owner's table may be behind its predecessor's floor. It serves only once it has applied the entry that gave it the slot, which it had to wait for anyway (I5).

## A new standby

| option | why not, or why |
| --- | --- |
| The owner sends the old values with the session, as the prototype did | Both tables must be at one index, and a hundred peers that stalled together are sent a hundred times. |
| The whole table as of each view | No common index is needed, but each view costs a table. |
| **The joiner asks for what it lacks** | Pieces are differences from the owner's present table. The joiner keeps all from the slot's floor on, which the owner's table has passed, so it can take them whether it is ahead or behind. |

Old export rules travel as the text of their configuration. Compiled policies would be smaller, but would need a second format for all that a policy can say. The text is parsed on another thread.

The table records which views it can answer for. So a fault in any of this ends a session with a Cease, which every test sees, instead of leaving a peer with a dead route.

## Limits

- A node that has skipped part of the log replaces its table. If it holds the only copy of a slot, it takes that slot's views from its former table ([bug 495](bugs/health/bug-495-last-copy-replaces-its-table.md)).
- A slot that nobody serves has a floor that stands still. Its copies keep every change for as long as the budget has room, and pass the floor after 10 s if it has not.

## Measured

- The lab and the simulator now fail on any repeat or needless withdrawal. `smoke`, `takeover`, `slow-client`, `add-path`, `places`, `vpn`, `flap`, `planted` and 2,300 seeds passed with that.
- The simulator takes as much processor time as before: 32 s for 16 seeds against 34 s, one run each on a busy machine. Nothing else was timed against 0.1.0.

## Wrong guesses

- That a joiner could report what it lacks at its next tick. That added 50 ms to every join, and in the tests of narrow links a flood then began before commits waited for the joiner.
- That any floor which has stood still for 10 s may be passed when memory is short. A starved owner's journal can stand still for that long, with records on their way. Now only that of a slot which nobody serves is.
- That a node which skips part of the log holds no sessions worth keeping (bug 495).
