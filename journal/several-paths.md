# More than one best path: ADD-PATH and places

ADD-PATH and optimal route reflection both make a decision more than one path. Export keeps no copy
of what a peer holds, so the hard part of both is the peer whose cursor the history does not reach.

## One decision for everyone

The shard's owner ranks the paths once for each place, as deep as any group there wants, and one
decision holds all the rankings and each path once. A place that agrees with the reflector's own is
left out. So where LOCAL_PREF or the AS path decides, the bytes are those of a cluster with no places.

A table for each place would have been simpler to export from, at 110 MB each and with every decision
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

We thought that a change for one place would cost the others nothing, because export compares the old
decision with the new. The first run of `places` failed: 32 clients, joining during a load, got the
same announcement twice. Their pass was inexact, the entry had changed, and nothing said for whom.
In the same way, a slow client would have been sent the whole table again for a flap of runners-up.

The table now keeps, for entries whose last change left some best path alone, since when each place has
had its own. That is of use only if the entry stays where it is in the order of a big pass, so with
places the owner carries those bits of the hash over from one decision to the next. A table that is
being copied cannot compare with what it has missed, and takes such entries for newer than they are.
If it leaves one out of a pass, the cursor says so, and no node trusts its own dates for that peer
until a pass ends cleanly. Peers that take several paths get no such help: an inexact pass sends them
all paths of each changed prefix.

## How it is checked

The model of the shards caught a shortcut that skipped any path beaten by one other, which is right
only if one path is wanted. The model of export checks every message to peers with and without path
ids, for order, gaps, stale ids and repeats. The simulator does the same for whole clusters, and
`add-path` with BIRD and FRR on either side.
