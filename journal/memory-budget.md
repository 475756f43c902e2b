# A memory budget, and which peer pays

Each peer had limits, and nothing bounded their sum. A peer within its `max_prefixes` can send 65 KB with each prefix, import
policy can add as much, and a ranked decision holds a copy of each of its paths.

## Counting

We count bytes in the structures, and only show the resident size. That size would be simpler to act on, but it does not say whose
the bytes are, falls seconds late, and is not there in the simulator. Each node counts for itself, as it alone knows what it holds:
a peer can fill a shard's owner that has no copy of its session. That node drops the peer's paths at once, and tells the
slot's owner to close it. A peer that holds too much is closed and not slowed, since slowing frees nothing.

The history, the export cache, the journals' credit and the TCP windows have fixed shares of the budget. Routes get the rest.

## Who pays

| rule | what goes wrong |
| --- | --- |
| The largest peer | It is an honest full feed. |
| The peer that grew fastest lately | An attacker fills the node slowly, stops, and lets the next honest peer cross the line. |
| An equal quota | A full feed is a thousand times a client. |
| A worst case for each peer, reserved when it connects | With the default `max_prefixes` no machine would take ten peers. |

So oversized attributes and unread output may take only half of what ordinary routes leave, and are judged first. For ordinary
routes we borrowed the dynamic threshold of shared-buffer switches (Choudhury and Hahne, 1998): a peer may add as much as it leaves
free. That keeps room for the others, also while the closed peer's tombstones stay. What a node is given when another dies, or copies when it
starts, is not counted as growth. Nor are best paths that pass from one peer to another.

Addresses are free to whoever has a range. 400 of them with 2,000 prefixes each filled a node, and an honest peer of another group that then announced 20,000 was
the largest, and was closed. So the rules that close the largest now choose a group first, and then a `[[peer]]` entry. And 4,000 sessions that flooded took a node
with a budget of 256 MiB to 495. A window that has been promised cannot be taken back, so sessions are now admitted against the budget.

Within one entry no rule can be right. An honest table of 60% followed by an attacker's 30% is, byte for byte, an attacker's 60% followed by an honest 30%.
Only `max_prefixes` tells the two apart.

## Measurements

Three nodes with a budget of 256 MiB, an honest feed of 100,000 prefixes, a client that reads and one that does not. Peak
resident size of the largest node, in MiB, from single runs on a busy machine. In the last column all three bystanders kept their sessions.

| attack | first version | now |
| --- | --- | --- |
| 1 peer, 65 KB of its own with each prefix | 118 | 115 |
| 400 such peers; the first version with 200 | 241, and a bystander closed | 186 |
| 200 such peers, nine nodes | not run | 225 |
| 400 peers, 900 bytes with each prefix | 322, and a bystander closed | 179 |
| 3 peers, to whose routes import adds 48 KB | all nodes taken out | 141 |
| 1 peer, two paths of 30 KB into every ranked decision | 110 | 110 |
| 3 peers, 500 path ids to a prefix | 121 | 123 |
| 1 peer, plain prefixes without end | 138 | 133 |
| 160 addresses in turn doing that | 251 in a later version | 194 |
| 1 peer, prefixes that come and go | 133 | 136 |
| 250 clients that do not read, each at another place in the churn; none is closed | 136 | 131 |

## Wrong guesses

- We expected import policy to cost memory. It first cost time: adding 4,000 communities was quadratic, and one frame of the feed
  was one step. A frame can now be put back half read, and is acknowledged only when it is done.
- We took the sessions' buffers for small. With 400 senders they were 278 MiB, most of it in sessions that had been closed
  and were waiting for a FIN.
- Unread output counted as growth, and so the client that does not read was closed along with the 400.
- Closing the largest growers at seven eighths of the room named an honest feed that had long stopped growing. That rule now
  counts from three quarters.
- We excused best paths that changed hands from one census to the next. While an attacker grew, an honest source's gains then counted and its losses
  did not, so five sources that only churned were closed. Growth is now worked out from the beginning each time, and an eighth of what a peer had then counts as churn.
- Reviewing every 50 ms let each new address leave megabytes of tombstones. A node that is short now reviews before it decides.
- Whether a node was being given slots or shards was sampled at each review. Once sessions had threads of their own, a copy could come and go
  between two samples, and count as its peers' growth. Three steady sources were closed in one run, five seconds after a node's return, and we think that was why.
  Those flags now stay set until a review has seen them.

## What is not counted

With a budget of 320 MiB, a flood of growth followed by endless refreshes took a node to between 338 and 360, although what we count stayed within its shares.
A sampling heap profiler found only 239 MiB live at a resident size of 355. The rest was free pages, which belong to one thread each and which only that thread can give back.
Above three quarters of the budget every worker now does so whenever the process grows, and the same attack reached 308. A node with room does none of this, so Kestrel's load does not pay for it.

## The thresholds in full

The manual states only the outcomes. These are the rules behind them, as of ff4447b3.

Each node also holds the paths of about as many shards as it owns, so that it can take those over at once. They do not count towards that figure.
If the share would be over seven sixteenths full with them, the node drops them and logs a warning, and `stratus_standby_shards` falls to 0. A takeover is then as safe, but slower.

Nobody is closed while half of the share is free. Beyond that:

- Attribute sets of more than 1 KB, counted after import policy, may take half of what other routes leave. Then the peers
  that have most of them are closed.
- A peer is closed if it goes on growing when it has added more than is left, counting from when the share was half full.
  An eighth of what it had then does not count, nor does a return to what it was allowed before, while a sixteenth stays free.
  That holds also if its session had ended meanwhile, and on a node that has started since.
  If many small peers fill seven eighths of it, and have lately added a thirty-second between them, those that have added most are closed.
  While a sixteenth stays free, they are not closed for returning to what they held below three quarters, and to the work that has come since,
  nor to what they held below seven eighths before the share last fell under three quarters.
- What peers have not read may take an eighth, and half of what ordinary routes then leave, if larger sets have not taken that. Then the slow readers with most of it are closed,
  if slow readers hold an eighth of it between them. The two rules above do not count it.
  A reader is slow if it has not taken in 2 s what it was sent. Time does not count while our link or gateway is down. Nor does it while
  that peer is silent, as in an outage further off, unless the share is overdrawn by a 32nd of the budget.
  While it is, and output takes over a quarter of it, first tables wait.

"Most" is asked first of the groups, then of that group's `[[peer]]` entries, and then of the addresses in that entry.
The peer gets a Cease for "out of resources" and is [held down](../docs/configuration.md#limits-of-a-peer), on whichever node its session is.

A range is full sooner than its `max_sessions` says, and calls from its other addresses get no answer:

- while the cluster has as many sessions as the share for routes can carry at 200 KiB for each of three copies. On three nodes that is 491
  with 256 MiB and 3,000 with 1,024. Five nodes need 4,096 for 20,000, with one of them away. A range that has under a sixteenth of that number is not stopped;
- while its addresses, the largest aside, have added more since the share was half full than is left of seven eighths. It may then have as
  many addresses as it has had, so one that leaves can return, and the rest is kept for the routes of established sessions.

A node keeps the old routes that its slow clients still hold, one table for each at most, so that it can later send them exactly what differs. No other peer is closed for that,
and the rules above do not count it. These old routes may take what is left of those seven eighths, or a sixteenth of the share if that is more, but never more than
96 MiB plus the size of the Loc-RIB. While a node is out or catching up, they may take all that routes leave, up to twice that limit. Beyond that:

1. The node keeps only the prefixes of the oldest. When such a client reads on, it is sent each of them or its withdrawal, whether it needs that or not. Its table ends up right.
   `stratus_needless_routes_total` counts these, and the log names the client.
2. If withdrawn prefixes alone then take half of the memory that routes leave, the slow readers with the oldest routes are given up: each gets a Cease when it reads on, or else under `send_hold_time`.

Clients that are behind without being slow readers keep their old routes even past the budget, by up to half of it. When the share is full, the replaced routes of the peer that has most of those go first,
such as one that keeps changing very large attributes, and any client may be sent those prefixes needlessly.
The routes of a peer that was closed for memory stay among those old routes for a while. So for five minutes after a range was closed, its peers are closed if they grow while old routes fill their room.

## The rules in full, at ff4447b3

A node has a [budget](../docs/configuration.md#memory). Old values, the export cache and the links have fixed shares of it, and the export cache gives way when the process nears it. What
routes take is counted by peer, in Adj-RIBs-In, shards and the Loc-RIB (`node/memory`). A node that runs
short names the peer to blame, drops its paths, and has the owner of its slot close it. The hold-down that follows is a
record in the slot's journal. So is whether a peer is a slow reader, which only its owner can tell (`session/reading.rs`). Old values may also take
what routes leave. They are no part of anybody's growth, and give way first.
