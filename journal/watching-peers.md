# How are flaps and each peer's routes counted across nodes?

[A peer that was down had no metric](bugs/answers/bug-530-down-peers-are-invisible.md), and nothing said how many of a peer's routes were accepted. A peer has no fixed home here: its session moves, its accepted paths lie in 256 shards on all nodes,
and no table is kept of what it was sent.

## Flaps

| option | |
| --- | --- |
| A counter in the slot's journal | It would be exact, but it adds a record and a field of each copy to the path of every session, for something that routing never reads. It is also lost with the slot, which is when a count matters most. |
| Counting the events in the list | The list holds 8,192, so a flapper's count would stop there. |
| **A count for each author in the event log** | Each flap's record says how many of that peer its author has seen. Nodes keep each author's last, as they keep each peer's last error, and the sum is the count. The order of arrival does not matter, and it needs no new message. |

The series of a peer moves with its owner, and `increase` would take each move for a new counter. So the value is the cluster's total, and the alert subtracts the window's minimum over all nodes.

## A flapper and `events`

The first plan was a cap for each peer in the stored list. It converges, but `--follow` would then lose a burst of one peer's events that it gets today. No cap was needed: each peer's last state and last error
were already kept apart from that list. The listing now draws on those too, and gives every peer the largest equal share that fits its 100 places, six at least.

## Routes received, accepted and sent, and the hits of terms

| option | |
| --- | --- |
| Running counters | Import runs once for each attribute set and class, not for each route, and again whenever a shard is read anew. A running count of hits would count sets, and jump at each failure. Accepted paths by peer and family would be a further map in the shards' inner loop, and a series for each peer on every node. |
| **Count what is held now, when somebody asks** | It uses [the excerpts](asking-why.md) of searches. Routes that fare alike are judged once, and so are peers with equal export rules. |

The price is time. `GET /v1/peers/ADDRESS` is polled by scripts and by the page, so the counts have a request of their own. For the metrics, each node counts its own sessions in the background, only when it is scraped,
and then rests twenty times as long as that took. `sent` is the size of the Adj-RIB-Out, and says nothing of how much of that has left: lag does.

## A wrong password

The owner keeps the reason for which it last dropped each peer's SYN, for five minutes. It is no event, because anybody can forge such a segment, and could then overwrite a peer's last error.
Other segments do not count: a router that has restarted sends unsigned resets, and its password would be blamed.
