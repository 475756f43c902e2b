# What becomes of a path whose next hop BGP-LS has lost

## The problem

`track` withdrew such paths, as RFC 4271 section 9.1.2.1 says. But a feed that omits a living router sends the same bytes as one whose router has died.
About twenty bugs came of guessing which it was, and three could not be closed: 1110, 1114 and 1336. Each wrong guess was a black hole.

## The options

| option | verdict |
| --- | --- |
| More evidence: witnesses, waits, going back to an older topology | Built earlier. Each guess bred another bug (1161, 1162, 1164, 1502). Some are in [`igp-guesses.patch`](../experiments/igp-guesses.patch). |
| Read every peer's BGP-LS table, and not only the best paths | Would close 1114 alone. Not built. |
| **The path loses to all others, and is never withdrawn** | Chosen. Clients run the IGP, and reject a dead next hop themselves. BIRD also ranks such paths last, and still reflects them. |

Ignoring stale BGP-LS routes had been unsafe only because it withdrew routes (1162). So every route with LLGR_STALE is now ignored, and the memory of refuted routes is gone,
with its 4,096 hashes in the log. So are dormant paths for next hops, and BMP's new import after a change of the IGP. The other waits stay, and only damp churn.

The ranking alone closes 1110 and 1336. Ignoring stale routes closes 1114.

## The costs

- A living PE that the feed omits loses to its backup. That includes an area whose only producer is 25 s past its Restart Time, whose stale routes used to count.
  A stale topology that was being refreshed did the same, until [the costs waited for that](bugs/igp/bug-1920-refresh-demotes-living-pes.md).
- If a preferred exit dies while its backup's area is missing from the feed, both rank last, and the dead one wins until its session ends. Before, the client got neither, even afterwards (`dead_exit_beside_a_missing_area.py`).
- A peer that is sent a rewritten next hop cannot check it. It keeps a dead PE's sole route for that PE's hold time.

## What stayed

A wider `track` still cannot be previewed while the costs are unknown. It withdraws nothing, but export policy may hide the path that wins instead.

Twenty-one cases had taken a withdrawal as the sign that a living router counted as dead, and would now pass whatever happened. Twenty give each route a backup (`testing/cases/demotion.py`), and one counts the routers that are reached.
