# When has a change arrived?

`config apply` returned once every prefix followed the change. Nothing said that the routers had it, and "the blackhole is at all 1,200 routers" is what an operator wants to hear.
The answer must never be early, must come under steady churn, and must cost nothing while nobody asks.

## What is waited for

A [policy version](one-cut.md) is already a fence. A shard states it only after its cut, its read, its postponed routes and its withdrawals, and the statement waits for older fallbacks.
So the first Loc-RIB that has the version in force gives an index, and a peer has been sent the change once every [view](exact-export.md) is complete at that index and names that version.
The map keeps the entries that began the last 64 versions, which turns a log index into a version. An older index waits for the oldest of those.

| trap | answer |
| --- | --- |
| A view defers VPN withdrawals | It counts by the index from which it defers. |
| An empty view names no rules, and "rests" although a new policy has routes for it | It counts only if the present rules send nothing. |
| Views that move without bytes are not journalled, nor is each pass of a stream | The owner's proposed state is read. |
| Proposed output dies with its owner, and KEEPALIVEs then take those offsets | An offset holds for one epoch and session. |
| A deposed owner knows too few peers | Only the owner in the epoch of a proven map answers for a slot. |
| After a hand-over every session looks ended | Answers count only if a later read index still shows this cluster speaking. |
| A client that is restarting keeps our old routes | It is awaited until it is back, or given up. |
| It keeps them on its new session too, [until End-of-RIB](bugs/changes/bug-2421-receipt-before-end-of-rib.md) | It is awaited until it has acknowledged that. |
| No shard states a generation's [first version](bugs/changes/bug-2420-receipt-before-own-routes.md) | The Loc-RIB must have every own route. |
| An index may date from before a restart or a hand-over | It is refused if the log is shorter. Otherwise it names some version of this cluster. The first has all that was saved, and an adopted session's output has all that it is owed. |
| Churn and new sessions would never let all be level at once | The index, each offset and each slot's peers are fixed when first seen. |

## Who keeps the state

These were weighed, and only the last was built.

| option | why not |
| --- | --- |
| Each session keeps a queue of views and offsets | It costs every pass of every session, and needs a journal record to outlive a takeover. It would know that a client which is stalled now had the change earlier. |
| Waits are registered with the owners | They must be moved with slots, and ended when the caller dies. |
| A barrier and a flush for each wait | It would also cover `peer clear` and peers' input, but needs a second proof that the shards are through, beside the one that versions have. |
| **The caller polls, and keeps all** | Chosen. Routing has no new field. A round walks the sessions of the slots that are left. |

## How it is checked

The simulator waits for every change of every seed and story, and asks paused and cut-off workers too. Once a peer is no longer awaited, each route in its TCP stream must be as that configuration or a later one exports it.

Eight seeds with `orders` caught each of three planted faults: no wait for the ACK in four of them, no look at the views in one, and the version before in seven.
Nothing was planted for the single rows of the first table.

A wait for a change that has arrived takes 11 to 16 ms with twelve peers, the command's start included. It was not timed with thousands.

## What is left

- A client that is stalled is named even if the change sends it nothing, or it had the change before it stalled.
- `peer clear`, `peer release` and `node drain` change no configuration, and return no index.
- A restarting client is not awaited if its export policy rejects everything, even if only since this change.
