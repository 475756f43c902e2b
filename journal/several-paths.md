# More than one best path: ADD-PATH and locations

ADD-PATH and optimal route reflection both make a decision more than one path. Export keeps no copy
of what a peer holds, so the hard part of both is the peer whose cursor the history does not reach.

## One decision for everyone

The shard's owner ranks the paths once for each location, as deep as any group there wants, and one
decision holds all the rankings and each path once. A location that agrees with the reflector's own is
left out. So where LOCAL_PREF or the AS path decides, the bytes are those of a cluster with no locations.

A table for each location would have been simpler to export from, at 110 MB each and with every decision
applied twenty times. Sending all paths to all nodes and choosing there would have put the decision
process on the path that every node runs.

## Path ids

A hash of the source would need no state. But an exporter that does not know what a peer holds must
withdraw every id that it might hold, and could not name those. An id equal to the rank can be named,
but one new best path would renumber, and so resend, all the others.

So ids are small numbers that a prefix reuses. A path keeps its id while it is chosen, and a newcomer
takes the id of one that has left, which saves a withdrawal. A shard's new owner reads the ids from the
table. Each shard of the table remembers the highest id that it has ever held, and an inexact pass
withdraws all up to that which are not in use. A bound for each prefix would be tighter, but it is
lost with the tombstone, at different moments on different nodes. The price is that one prefix with 64
paths makes inexact passes dearer for its whole shard, by up to 500 bytes a prefix.

A chunk used to put withdrawals first. With path ids that leaves a client with no route for a moment
whenever a prefix goes from one id to another, so those withdrawals now come last.

## The wrong guess: a change elsewhere is harmless

We thought that a change for one location would cost the others nothing, because export compares the old
decision with the new. The first run of `places` failed: 32 clients, joining during a load, got the
same announcement twice. Their pass was inexact, the entry had changed, and nothing said for whom.
In the same way, a slow client would have been sent the whole table again for a flap of runners-up.

The table now keeps, for entries whose last change left some best path alone, since when each location has
had its own. That is of use only if the entry stays where it is in the order of a big pass, so with
locations the owner carries those bits of the hash over from one decision to the next. A table that is
being copied [arrives at the same dates](bugs/export/bug-299-copied-table-misdates.md). Peers that take several paths get no such help: an inexact pass sends them
all paths of each changed prefix.

## A location that decisions do not know yet

A decision leaves out the locations that agree with the reflector's own, so export cannot tell those from a location that
did not exist when it was made. A check from outside moved a group to a new location with the very same costs, and the client
was sent the reflector's own choice for 41,343 of 100,000 prefixes, until the shards had decided again.

Naming every location in every decision would cost bytes everywhere. Keeping a group on its old location for each shard
would put two treatments into one pass. So the log says instead, for each shard, which locations all its decisions are ranked for and how
deep. The owner lowers that in the batch with its first decisions under new rules, and raises it with the last of the old ones.
A group waits until every shard has what it needs. Only groups that moved wait, and a cluster without locations or ADD-PATH
never writes such a statement. Since export [follows each decision's policy version](policy-versions.md), a group does keep
its old location for the old decisions, and no longer has to wait.

## How it is checked

The model of the shards caught a shortcut that skipped any path beaten by one other, which is right
only if one path is wanted. The model of export checks every message to peers with and without path
ids, for order, gaps, stale ids and repeats. The simulator does the same for whole clusters, and
`add-path` with BIRD and FRR on either side.

Eight faults were put into the code on purpose. The crate's tests missed one, a copied table trusting
changes that it had not seen, which now has a test of its own. `add-path` at first missed stale ids,
because its stalled client's socket buffer swallowed the whole stall.

## What it costs

A cluster that uses neither pays about nothing. Taking the best of seven runs of each benchmark on a
busy machine, applying and exporting were within 5% of what they had been, and memory was the same.
Deciding after a feed took 47 ms against 42. Writing a copy of the table took 27% longer, which went
away when the system allocator was told not to trim.

`input_bench 4 near LOCATIONS PATHS`, for one node in sixteen, single runs:

| locations | paths sent | deciding four feeds | longest call | bytes a path |
| --- | --- | --- | --- | --- |
| none | 1 | 49 ms | 1.5 ms | 83 |
| 20 | 1 | 173 ms | 3.1 ms | 83 |
| none | 2 | 345 ms | 4.8 ms | 104 |
| none | all | 278 ms | 3.1 ms | 112 |
| 20 | 2 | 1.9 s | 3.8 ms | 263 |

`kestrel-places` is Kestrel's load with the clients in twenty locations, and with paths that tie for a
tenth of the prefixes. It kept every promise. Below is one run of it and one of `kestrel`, of the same
build. Other work held the 32 cores at a load average of 80, so the times say little, and the CPU and
bytes more. It has not been timed on a quiet machine.

| | `kestrel` | `kestrel-places` |
| --- | --- | --- |
| `join`: time, CPU, between nodes | 4.8 s, 26 s, 0.7 GB | 18.8 s, 140 s, 15.0 GB |
| `burst`: p99, CPU, between nodes | 2.4 s, 45 s, 0.8 GB | 1.6 s, 78 s, 4.9 GB |
| `burst-wide`: p99, CPU, between nodes | 7.7 s, 60 s, 1.2 GB | 5.8 s, 109 s, 8.6 GB |
| `withdraw`: time, CPU, between nodes | 14.4 s, 62 s, 2.2 GB | 42.1 s, 250 s, 20.1 GB |
| a joining client's bytes, over perfect packing | 1.00 | 1.02 |
| peak memory of a node | 436 MiB | 628 MiB |

The price was in export, not in deciding. Each node encoded every pass twenty times, and its standbys got
twenty chunks where they had got one, although most of their bytes were the same. Since then, locations
[share what they agree on](update-groups.md).
