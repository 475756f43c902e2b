# Graceful restart: eras, not stale marks

## The problem

A restarting peer's routes must stay, and those that it does not announce again must go. Enhanced
route refresh asks the same. A single box sets a stale bit on every route, clears it at each
announcement, and sweeps at the end marker.

Here routes are not replicated; input is. Every copy parses it for itself, a successor parses the
tail a second time, and a joiner is given routes that are ahead of its input. That works because an
UPDATE may be applied twice. A mark may not: parse "end, begin" again over routes that the second
marker has already marked, and the first sweeps out routes that are fresh. And the restart time is in
no input at all.

## Options, weighed on paper

- **Keep the old session as a second source**, and withdraw from it what the new one announces.
  Twice the memory, and two sources whose order matters (I5).
- **Stop parsing at each marker** until everything before it is fed. No marker is then parsed twice,
  but a joiner can still be given routes from beyond one.
- **Stamp each route with where it was announced.** This is what we do.

## What we do

A beginning starts an *era*, named by its position in the peer's input; positions count on across
connections. A route's era follows from the position of its UPDATE, so it is stale or not whenever and
wherever that is parsed ([bug 144](bugs/deciding/bug-144-dead-route-purged-early.md)). An end marker or a timer raises the family's *floor*, and routes below the
floor are dead. Beginnings, floors and the seconds left are one small value, which only the owner
changes and which goes through the journal.

The era is kept with the interned attribute set, not with the route: 8 bytes for each set. Storing
1.1M routes took 164 ms before and 163 ms after (`input_bench`, the best of five runs each on a busy
machine, where runs spread up to 261 ms). The price is that a route which comes back unchanged looks
changed, and is fed again. The shard finds the same decision, so clients see nothing.

Dead routes are hidden at once but removed in two steps. The owner feeds a withdrawal for each, and
only when a checkpoint has confirmed those does a record let the copies purge them. Removing them in
one step was the first idea, and is wrong: a successor could no longer tell which withdrawals the
shards have missed.

A session whose connection is lost stays in its slot as an *elder*, and the shards are told nothing.
The peer's next session is not established until the elder's input is parsed and confirmed, which
takes one checkpoint. Then one batch establishes it and gives it the elder's routes and its name at
the shards. A standby that has not finished the elder's input by then parses the rest in one go, so the
new session also [waits for a standby that is far behind](bugs/deciding/bug-85-unsliced-inheritance.md).

## How it is checked

With BIRD announcing 1,000,000 routes to three nodes, we killed BIRD, then its session's owner, and
started it again with half the routes. A client got 500,000 withdrawals and no announcement.

`backbone` does the same with BIRD and FRR while every node in turn is replaced by an empty one. In
the simulator peers restart and refresh in the midst of all its faults; it requires that a kept route
leaves no gap, that an unchanged restart sends others nothing, and that every copy purges.

## Stale routes and the prefix limit

The manual states only the outcomes. These are the rules behind them, as of ff4447b3.

- Stale routes count towards `max_prefixes` until they go, and not from then on, also after a takeover. A peer that ends more routes than its limit faster than
  we free them is slowed. If one burst leaves us with four times its limit and 4,096 more, it is closed. Once it has sent a marker,
  we acknowledge only 4 KiB at a time, and two bytes for each prefix of its limit, so input that has waited makes no such burst.
- Those that go together go in one step, so none of them takes the place of another.
