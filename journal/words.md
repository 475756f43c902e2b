# Words of the journal and the code

The manual uses the terms of BGP, TCP and Raft. Older entries, and many names in the code, use these.

| here | in the manual |
| --- | --- |
| trial | ingress failover; a change that awaits confirmation; a test run |
| detour | sending through a standby; added round-trip time |
| payer, arrears | per-peer accounting |
| hold | ACK pause |
| lull | a pause to measure latency; an idle period |
| marker | End-of-RIB; a pacing token |
| proof | Raft read index; confirmation by a withdraw barrier |
| flood | bulk input from a peer; a flood of packets |
| closing pass | catch-up walk |
| found, rival | bootstrap, split brain |
| card, narrow card | NIC, slow NIC |
| way, call, mend | data path, connect, fix |
| Kestrel | the reference load |

## Definitions

| word | meaning |
| --- | --- |
| door | A VIP or ECMP next hop: an address that the router sends our traffic to. One node holds it at a time. |
| uplink | Under [`routed` steering](../docs/routed.md), which has no doors: a node's own BGP session with its rack's router. |
| slot | A group of peers that are placed together: those whose addresses have one hash, of 251. |
| owner, standby, joiner | The node that serves a slot; one that holds a whole copy; one that is getting a copy. |
| suspended | A node in service for which nobody waits, because it has just fallen silent. Its copies are joiners that lack only the journal's end. |
| reserve | A whole copy that left service together with all the slot's others. The first of them to return is the owner. |
| journal | A slot's sequence of records. A record commits when every copy holds it. |
| refresh epoch | The stretch of a peer's input in which a route was announced. After a graceful restart or a refresh, routes of older ones are stale. Shards know each path's, so End-of-RIB or EoRR ends them there in one step, as the end of a session does. |
| shard | One of 256 groups of prefixes. Its owner holds all their paths, and decides. Its standby only holds them, and its joiner is reading them. |
| feed | Committed input on its way from slots to shards. |
| policy version | Counts the changes of the configuration. A shard decides by one version. Each decision names it, and is exported by that version's rules. |
| cut | The withdraw barrier with which a policy version begins. |
| decision | The chosen paths of a prefix. Every node has all decisions, in its Loc-RIB. |
| facts, writer | ROAs and learned IGP costs; the node that fetches them, which is the owner of shard 0. |
| location, ranking | A point in the network from which IGP costs are counted; the paths chosen for it, the best first. |
| depths | The locations that all of a shard's decisions are ranked for, and how deep. A group that has moved keeps its old location for decisions of the old version. |
| position, view | A route's fixed place in its table; a log index and the policy versions of that moment. A peer holds ranges of positions, each with one view. |
| floor, pin | The index below which a slot's journal names no new view; a range and index that some copy of a session on this node names. |
| fallback | A replaced decision that is kept until its successor has passed the withdraw barrier. |
| pass, chunk | A step that brings a range to the present view; UPDATEs that clients share. |
| stream, member | The passes of one node for one set of update groups; a session that keeps up, and takes them as they come. |
| map | Who is in service, and who owns and copies what. Computed from the log. |
| incarnation, tenure, epoch | One run of a process; one spell of its being in service; one spell of owning a slot or a shard. |
| record, voters | What a disk holds: the cluster's id, its configuration and a stamp that ranks it; the nodes whose disks count, which change through a joint record. |
| generation | One life of the cluster. A new one begins only if a majority has lost its memory. |
