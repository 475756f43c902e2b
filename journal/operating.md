# Where the operator's state lives

**History and rollback.** `config apply --confirm-within` is for the change that cuts the operator off,
so it must hold when the node that took the request dies. A timer in the command line or on that node
fails exactly then, and a second replicated store would have to agree with the first. So the history,
and the promise to roll back, are one more opaque field of the settings: they commit with the change
and reach the same disks. Every node times the promise from when it first saw it, on its monotonic
clock, and whichever leads when the time is up proposes the rollback. That is an ordinary change that
names the version it replaces, so it cannot cross with a late `confirm`. The price is that confirming
makes a version of its own, and that a restarted node starts its timer again, which can only make a
rollback late.

**Disabling a peer** is a change of configuration for the same reason: it has to survive a takeover and
a power cut, and the configuration is the one thing that does.

**Uptime and moves** belong to a session, not to its owner, or every takeover would look like a reset.
They are one small journal record, written when a session is established or moves.

**Listings.** A snapshot of a million routes would stop the worker for far longer than a step. The API
thread asks for one shard at a time instead, formats it, and waits for the client before it asks again.
`show route --to` runs the export rules anew, because no table of what each peer holds exists.

The figures below are single runs: 4 nodes, 1.1 million prefixes and 10,000 changes a second, on a machine
with a load of 50 to 80, so they are rough. A whole shard at a time took a worker 1.7 ms at the median,
and listings raised propagation p99 from 29 to 42 ms in one run and from 30 to 87 ms in another. We
guessed at cache misses and reordered the loop, which changed nothing. In quarters, a call took 0.8 ms,
and p99 was 68 ms without a listing and 70 ms with one.

**Long configurations.** A set of 100,000 prefixes parses in 66 ms on a free core, and in those runs it
stopped every worker at once for 135 to 275 ms, close to being taken for dead; p99 was 222 ms. Holding the
log's events back for another thread would keep sessions alive but still stop routing. So the node that
takes a change first has every node parse it on its API thread, and the worker finds the result waiting
when the log brings the text. p99 was then 46 ms. It also lets a node of an older release refuse a key
that it does not know before that is in the log.

**The tutorial is the test.** `scripts/tutorial.sh` runs the command blocks of `docs/tutorial.md`, so
the page cannot go stale, and takes BIRD's own log as the evidence that no session fell.
