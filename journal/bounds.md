# What can grow, how far, and who pays

One UPDATE of 20 KB once ended every session of the cluster, because a limit counted entries and the
entries were large. This page lists every queue, table and loop that a peer, a stranger or a
configuration can make larger or longer. Each has a bound in bytes or in time, and a payer: the one who
is slowed or closed when the bound is reached.

| what grows | where | bound | who pays, and how |
| --- | --- | --- | --- |
| Connections to the API | `stratus/src/api/http/server.rs` | For each listener, 128 on probation and 128 that have made an allowed request | Whoever has not authenticated: the oldest on probation is closed. The Unix socket has room of its own. |
| A request to the API | the same | 128 MiB or an eighth of the memory budget, and only from an administrator | The request is refused, and told why. |
| Answers of the API that are not read | `stratus/src/api/http/unread.rs` | For each listener a 32nd of the memory budget, or twice the longest; under 128 KiB more for each connection; 16 being gathered | The client that has read nothing for longest: its connection breaks |
| A listing of routes, or an MRT dump | `node/src/observe/page.rs` | A page of 256 KiB and the paths of one more key, for one look at each entry of the shard. One key's paths take a 128th of the memory budget | Nobody: there are more pages. A key with more is refused |
| The configuration | `config/src/footprint.rs`, `stratus/src/api/configuration/parsing.rs` | What it has compiled, and at least eight times its length, out of the slack and the share for routes. While it changes at least 36 times, out of what routes leave of the budget | The operator, whose change is refused |
| Configurations that are parsed for the log | `node/src/loc_rib/mod.rs` | One for each node and one more, until the next change | The oldest is dropped, and parsed on a worker if it wins |
| The log behind a stuck or starved worker | `stratus/src/threads/worker.rs` | A quarter of the memory budget, in the mailbox or in the worker's queue | That node, which is out of service: its process ends |
| Unfinished handshakes on the port between nodes | `stratus/src/links/dialer.rs` | 256 from nodes' addresses and 64 from others, for 3 s each | The oldest of the same kind is closed. |
| Checking a tunnel, Prefix-SID or ATTR_SET attribute | `bgp/src/update/nested.rs` | Linear in its length, with no recursion | The sender, as part of its parsing. |
| The quarantine | `guard/src/quarantine.rs` | 128 digests of 8 bytes and 300 characters for a peer, and 4,096 peers: 7 MB | A peer with more is quarantined as a whole. With more peers the oldest is released. |
| The time for one route in one stage | `guard/src/watchdog` | 100 ms of processor time, or 400 ms for a change to a large Adj-RIB-In or among over 1,024 paths; for 5 s after a hang the first is 20 ms | The route is quarantined, and with its fourth the peer. After a hang the stages leave the rest to the next step. |
| Memory that an interrupted stage had allocated | `guard/src/watchdog/appetite.rs` | 32 to 64 MiB once, then 2 to 4 MiB and the stage's buffers each time, for four routes of a peer between two releases. In parsing 32 to 64 MiB, which quarantines the peer. It comes out of the share for routes | The peer, as above. The memory returns with a restart, which a node that needs it makes by itself when the others can do without it. |
| Bugs that wait to be logged or made events | `guard/src/suspects.rs`, `node/src/sessions/recorder.rs` | 16 for each stage in a step; one event a second for a peer and stage | The others are only counted. |
| Routes that wait for a barrier, and the strikes of withdrawn ones | `rib/src/select/proof.rs` | One record for each route of the shard, and for each that was withdrawn in the last 200 ms | Whoever flaps: its input is held |
| The wait of a session that has been reset | `node/src/sessions/session/fsm.rs` | The input that it had acknowledged and not parsed. The rest is dropped | The peer: its next OPEN waits |
| a chunk | `rib/export/source.rs` | 512 KiB written, or up to 4 MiB of one origin whose routes share UPDATEs, or 8 MiB of attributes read, counted more for a policy with many terms, and then the route in hand | nobody: the range takes more steps |
| encoding in one step, for all update groups | `rib/export/steps.rs` | no small change is begun after 1 MiB of those, and no bulk after 256 KiB; groups that share an encoder stop at 2 MiB together | the sessions whose turn is later wait a step |
| chunks, cached or waiting to be sent | `rib/export/steps.rs` | 80 MiB, and beyond that one step of each kind for each session | sessions with a backlog take one step at a time |
| what one slice pins | `rib/export/parcel.rs` | four times its own bytes | nobody: it is copied |
| chunks that a standby keeps for its owners | `node/src/replication/outbox.rs` | a 32nd of the memory budget, 176 MiB at most, and those that waiting orders name | the link: a chunk that was forgotten crosses again |
| An operator's changes that wait at the leader | `cluster/src/leader/inbox.rs` | One for each node. It waits for a roll call, which ends when every node has answered or been taken out, and for disks 3 s at most | The operator, whose change is refused |
| An operator's orders that wait at the leader | `cluster/src/leader/inbox.rs` | One for each node. It waits for a roll call, which ends when every node has answered or been taken out, and for disks 3 s at most | The operator, whose order is refused |
| A node's wait after SIGTERM | `stratus/src/lifecycle.rs` | None while the others need it, on purpose; without a majority, the longest hold time. It has one request under way at most | The operator, who is told why |
| Complaints about links, at the leader | `cluster/src/leader/monitor.rs` | Four for each ordered pair of nodes, until 2 s after the last report | Whoever configures that many |
| Probes of a node that was taken out for its links | `cluster/src/links/pipes.rs` | 10 KiB a second on each of its links, and none while one is unanswered | That node |
| The history, with the decisions that it keeps alive | `rib/src/loc_rib/{history,store}.rs` | A sixteenth of the memory budget, at most 96 MiB; a 24th of that once it is 4 s old | One peer's replaced decisions take no more than they leave free. Beyond that its own are let go, and slow clients may be sent its routes again. |
| Nodes that a roll call, or the count of failures that the cluster can take, goes through | `cluster/src/safety/state/departures.rs` | The configured nodes, squared, and 251 slots, once for each entry that is not a decision | Whoever configures that many |
| Tombstones of the last half minute | `node/src/memory/payers` | As other routes, at 56 bytes each | The peer that last had the best path, by the rule for growth |
| Older tombstones | `node/src/memory/tombstones.rs`, `rib/src/loc_rib/unseen.rs` | One table for each client that is behind; for slow readers together, what is left of seven eighths of the share for routes, or a sixteenth of it | The slow readers that need most are given up. |
| What a node says of its clients that are behind | the same | 400 spans of the log, once a second | Neighbours count as one, so more is kept for them |
| Tombstones of a range, its growth, and its sessions | `node/src/memory/ranges.rs` | As much as they leave free; 200 KiB for each copy of a session, in the share for routes | The range takes no new address. |
| The paths to one route, and so the time of one change or decision | `rib/src/select/crowds.rs` | 4,096 and an eighth, or eight for each peer | The peers with most of them are closed. |
| The entries of one shard | `node/src/memory/tombstones.rs`, `rib/src/loc_rib/table.rs` | A million, without the older tombstones; 16 million in all | The largest peers of the largest entry and group are closed. At 16 million the shard's tombstones go a slice at a time, and with them the clients that need those. |
| Places that prefixes have left | `rib/src/loc_rib/upkeep.rs`, `key_map.rs` | Half of a shard of the Loc-RIB, or 6 MiB in all; seven eighths of a shard's map | Nobody: they are packed, a shard of the Loc-RIB in slices. An Adj-RIB-In's are charged to its peer. |
| Adj-RIBs-In, shards, the Loc-RIB, and sessions' buffers | `node/src/memory` | What the memory budget leaves for routes | The peers with most oversized attributes, or else those that go on growing, are closed. |
| What growth is blamed by | `node/src/memory/payers/growth.rs` | A few numbers for each peer that is charged for anything | Nobody |
| Peers whose parser had one false alarm | `node/src/sessions/session/parser.rs` | 4,096 for each thread | Nobody: all are forgotten |
| What AS-path expressions have matched ahead | `rib/src/import.rs` | A byte for each term, for 128 sets | The peer: its set is matched again |
| Silent peers that have accused a door | `node/src/steering/trial.rs` | Two nodes for each peer with a session here, for a minute | That peer, whose further accusations do not count |
| Silent peers that have had the last rack tried | `node/src/steering/rack_trial.rs` | Each such peer that had a session, for 20 minutes | That peer, which cannot do so again until it is heard |
| Silent peers that a node without one IP version is told of | `node/src/steering/half_rack.rs` | Each peer with a session, for 3 s after the last report | Nobody |
| Hold-downs | `node/src/sessions/slot/hold_down.rs` | 256 in each slot | The one that would end first is dropped. |
| frames in the kernel | `stratus/src/queues.rs` | 32 MiB for each of the two queues of trusted connections, 15 MiB for all others together; 64 to 1,024 frames of each in a step | frames of the same kind are dropped |
| the kernel's program | `stratus/src/filter` | 4,096 instructions for any number of peers | more outsiders are left for the worker to drop |
| what a door hands on to other nodes | `node/src/steering/door/carrier.rs`, `stratus/src/queues.rs` | forwarded: 128 KiB in the card; carried: the link's credit, and 4 MiB for each node that wait a second at most | packets are dropped; of the carried ones, first those of peers that have others waiting |
| packets of no trusted connection, from a door to another node | `node/src/steering/door/admission.rs` | for each door and second: 5,000 SYNs, 5,000 resets, and 8 MiB (`routed`: 1 MiB) each of other segments and of ICMP; twice that from many addresses | their source address, which gets half at most |
| useless segments on a connection | `node/src/sessions/session/flood.rs` | one for 256 bytes of its traffic, and 10 a second | that connection is policed until 10 s after the flood |
| half-open connections | `node/src/sessions/session/handshake.rs` | 4 for a peer and 16 for a slot, for 5 s | nobody: further SYNs get cookies |
| spent cookies | `node/src/sessions/session/handshake.rs` | for each of a slot's two keys, 4,096 and up to 64 for each `[[peer]]` entry | past 1,024, the address or entry that spends more, until the key is 5 s old and is replaced early |
| connections, and every node's list of them | `node/src/directory.rs` | 4 for a peer, and `max_sessions` addresses for a range | further calls from that peer or range get no answer |
| resets for unknown connections | `node/src/sessions/slot/owner.rs` | 16 at once and 40 a second for a slot | the sender gets no answer |
| neighbours on the link | `wire/src/neighbours.rs` | 16,384 | those that never answered go first |
| configurations kept for export | `rib/export/rules.rs` | one for each change since the slowest shard stated a version, and those that views name, within the share for old values | the operator who applies them; a stalled peer is sent some routes again |
| What import policy makes of one frame of the feed | `node/src/deciding/mod.rs` | 2 MiB of attributes in a step, and one more run of routes | The rest of the frame waits, unacknowledged, so the feed from that node fills and its busiest sessions stop parsing. |
| Receive windows | `node/src/sessions/usage.rs`, `session/window.rs` | A 64th of the memory budget on the owner, plus one message and 12 KiB for each session, also after a move | Peers that send in bulk share it, and take turns. |
| Output that peers have not read | `node/src/memory/payers` | An eighth of the share for routes, and half of what routes leave | The slow readers with most of it are closed. |
| Bytes in flight on a link, for each lane | `cluster/src/links/credit.rs` | What it delivers in its round trip and 25 to 50 ms: 16 KiB to 4 MiB | Whoever produces them waits, as below |
| A message between nodes | `node/src/replication/outbox.rs`, `feed.rs`, `cluster/src/links/pipes.rs` | Parts of 8 KiB, and in the feed up to two attribute sets more | Nobody: there are more parts |
| Output that waits for a link | `node/src/replication/mod.rs`, `sessions/journal/followers.rs` | One offer for each session, and a quarter of the credit in records for each slot | That session asks for no more, and its changes merge |
| A queue between two stages | `node/src/bus` | Packets and reports up to 2 MiB, routes 128 KiB, a standby's records 8 MiB; one want for each session | Packets are dropped, parsing stops, and the links are not read. Only a stuck thread fills one, and its node is taken out |
| A session's input that is acknowledged and not yet exported, and a sweep's routes | `node/src/pacing.rs` | What comes through in six round trips and 50 ms, or in the trip that a lull has measured and up to 200 ms or six round trips; outside a lull at least 8 KiB and one message, or 64 routes | The peer: it is not acknowledged yet. The sweep pauses, for 8 s at most |
| Input that is not in the journal yet | `node/src/sessions/session/proposals.rs` | A quarter of the credit for each slot waits for a link. The rest is inside the peer's window, which ends two segments and two round trips' input after the session's credit. It waits for credit for 0.8 s at most | The peer: it is not acknowledged yet |
| What goes into a feed that stays full, for takeovers, sweeps and barriers | `node/src/sessions/feeder.rs` | 4 MiB for each group of sessions, until the shards have taken it in | Nobody: each such piece of work has an end |
| The lists of a slot's sessions and connections | `node/src/sessions/slot/feeding.rs`, `listing.rs` | Sessions go as changes. Connections go whole, and beyond 64 of them at most once in 50 µs for each | That slot's peers: the doors learn of a new connection later |
| Output that has been sent and not acknowledged | `tcp/src/send/mod.rs` | 24 MiB for a session, whatever its peer SACKs | The peer: it is sent no more, and is charged for what it has not read |
| A new owner's tail, and a joiner's first order | `node/src/sessions/journal/followers.rs` | What the slot's sessions may hold. They are encoded once, and sent in turns of 128 KiB at most | That slot, whose takeover or copy takes longer |
| What waits for a joiner | the same, and `slot/catch_up.rs` | The credit and 256 KiB, of which routes take half the credit; 256 KiB of routes in a step | The slot's bulk waits. After 8 MiB of small records, its commits do too |
| Orders that a standby's sessions have not taken in | `node/src/replication/mod.rs` | 8 MiB for a group, with the chunks that they name, and what the links have in flight | The links are not read, and a group that stays stuck has its node taken out |
| Offers that wait for a link | the same | One for each session, until its session or its epoch ends | That session: its changes merge |
| What a standby has left to parse | `node/src/sessions/slot/following.rs` | 8 MiB in a group of sessions and a 32nd of the memory budget in all, and then for each session its share of that, its window, and 4 MiB that are being fed | The peers above their share: their windows stay shut |
| A channel of the feed | `node/src/deciding/relay.rs` | 1 MiB, 128 KiB for each group of sessions, one UPDATE or one shard's stale routes, and 8 KiB of input for each session | The sessions with more than that unconfirmed stop parsing |
| A shard that is read or copied | `rib/src/adj_in/copy.rs` | One session's prefixes of that shard are listed at a time, and sent in pieces | The read or the copy takes longer |
| A piece of the Loc-RIB | `node/src/loc_rib/copy.rs` | An eighth of the newcomer's credit, at most 256 KiB and one decision; one look at each entry of the shard | The newcomer |
| Appends, proposals and the API's questions that wait for a link | `cluster/src/links/pipes.rs` | 64 MiB and one message; proposals stop once an append has waited 300 ms for a node in service | Further ones are dropped, and sent again later |
| Heartbeats for a paused node | `stratus/src/links/datagrams.rs` | its link's socket buffer | Further ones are dropped |
| A configuration on its way through the log | `cluster/src/safety/state/draft.rs` | Entries of 256 KiB, one in each group commit; one unfinished configuration for each node, until its next change | The operator waits |
| Maps that sessions cause by coming and going | `node/src/sessions/slot/declaration.rs` | About three a second for each slot, and all that wait share one entry | The slot's peers: their first OPEN and first route wait for the log |
