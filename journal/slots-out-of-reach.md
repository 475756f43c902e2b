# Slots with no copy in reach: the log knows what they hold

## The problem

Any three neighbours in the ring hold all copies of about 16 slots. If they go together, those slots are waited for, for 10 s,
since a pause or a cut may end. Meanwhile no withdraw barrier could finish, and the shards of those nodes could not be read. That was so
even if the slots had never had a session, and a new peer whose address fell into one could not connect.

## Options, on paper

- **Never wait for such a slot.** P2 promises nothing to a session with no copy in the majority. But the nodes often return, the
  sessions then go on, and clients would have seen their routes withdrawn and announced again. A fault may cost time, not a right answer.
- **Go by the configuration.** A range of a /24 reaches every slot.
- **Go by the list of sessions that each shard owner was last sent.** Three nodes that are cut off together acknowledge input until
  their leases end, so the list may be too short. And a node that enters service later has none.
- **Have the map say it, before it is true.** This is what we do.

## What we do

A slot's `content` is nothing, sessions or routes. Its owner records no input, and so acknowledges none, that goes beyond what the map
allows: not the first OPEN, and not the first UPDATE that is longer than an End-of-RIB. It declares what it needs, and goes on one trip through
the log later. A second after the slot has emptied, it declares that too, and holds itself to it at once. Each declaration names the
entry that it replaces, so a late or repeated one does nothing.

A slot with nothing starts afresh in the entry that takes its last copy out. One with sessions is waited for, but not by decisions. Only one with
routes holds up barriers and reads. We count listeners apart because in a reflector nearly every slot has some.

Declarations change the map's version, but not the one that `settled` goes by.

## What still waits

With routes out of reach, every last path waits, also for prefixes that those sessions never had. They may have had one acknowledged
after the cut, and nobody can know which.

## What peers see

The manual states only the outcomes. These are the rules behind them, as of ff4447b3.

A session whose copies are all out of reach is given up
after 10 s in which the majority has heard none of those that were taken out last.

The cluster log says of each [slot](words.md) whether it has sessions and whether they have sent routes, before either is acknowledged.

| those nodes hold all copies of | what the other peers see, until one of the nodes returns or 10 s have passed |
| --- | --- |
| no session | An ordinary failover. New sessions are accepted from any address. |
| sessions that have sent no route | The same, but a peer whose address shares a slot with one of those cannot connect. |
| a session that has sent a route | Its routes stay. Announcements and switches to backup paths go on, except in the shards that those nodes owned (3 in 16 of the prefixes, on 16 nodes), where nothing changes. No peer loses its last path to any prefix, since that session may have the next one. |

A session counts as having sent a route for as long as it lasts, and the log follows its end within about a second.
