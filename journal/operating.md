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

**Not overwriting.** The log always refused one of two changes that raced. But the usual accident is
slower: a file that is a day old undoes a colleague's `peer disable`. A guard that must be asked for does
not prevent that, so `apply` has to know which version a file was made from. A stamp inside the file would
have us rewrite what may be under version control. Guessing the nearest version in the history needs no
state, but takes an operator who changes a value back for one who is out of date. So `diff` and `apply`
leave a one-line note beside the file. Versions with the same text count as one, or every `confirm` would
make the note stale.

**Events** were fetched from each session's owner when somebody asked, so the node whose death one wanted
to understand took its last events with it. Having every node poll every other would wake an idle cluster.
Now an owner tells all nodes when it has news, and a node that enters service asks the others for the past.

**Upgrades.** One version number that must match makes every change of a message a stop of the whole
cluster. Agreeing on a version for each link would not do either, because journals and the log carry one
node's bytes on to others. So a release states the oldest version that can read it, and a message changes
over two releases. We tried that with three builds, of which the second could read a new message and the
third sent it. `try-upgrade.sh` passed from each to the next and from the third back to the second, with no
session lost, and the third was refused by a cluster of the first.

**Tried under load**, on a machine with a load near 60, with the lab checking every route:

| | result |
| --- | --- |
| 16 nodes to 3 and back, one at a time but without waiting for `settled`; 222 sessions, 3,000 changes a second | 19 s, no session lost; p99 454 ms, but the latest route took 5.6 s (see below). In a second run, at a later commit, it took 1.0 s |
| 5,022 peers on 5 nodes | the whole peer list in 29 ms, a search in 22 ms, a scrape in 10 ms |
| `dump mrt` of 4 million paths, at 10,000 changes a second | 15 s and 375 MB; p99 26 ms, against 30 ms before |
| a bgpq4 set of 100,000 entries in every import policy, same load | `apply` took 1.2 s; the nodes then used 18.9 s of processor in 15 s, against 19.9 and 20.3 s before |
| Prometheus scraping three nodes through a death, stalled clients and a partition | the five alerts for those fired and cleared, no other did, and every query of the dashboard had data. Grafana itself was not run |

That change of import policy had a cost that the set's size has no part in. Every shard was read again, and
decided nothing meanwhile: routes waited up to 3.0 s, and up to 2.3 s when the set was taken out again.
Since then, shards [take turns](reimport.md).

**The route that took 5.6 s** did not come again, so we timed what waits while the cluster changes its size: the same
steps, with 100,000 prefixes and all 16 nodes on four busy cores. The latest route took 1.4 s, and 2.7 s on two cores.
We found no timer behind it, but two waits that grow with the load:

- A shard's home is its number around the ring of seats, so one seat more or less moves nearly every shard and slot. A
  shard decides nothing while it is read, which took up to 1.1 s, and the next change of size can move it again before that
  is over. This remains. Draining the same nodes moves only their share, and on four cores the latest route took 0.24 s.
- Every slot that moved made the rounds for withdrawals begin again, up to 40 times in a row, for 0.66 s. Now only the
  slots that moved are asked again. The reads take longer, so that did not help the latest route: 1.7 s in one more run.

**An election looked like a lost majority.** One run of `power` failed because a node answered 503 in the moment between
its vote and the new leader's first heartbeat. Asking four survivors without pause while their leader was killed, each
did so once, in both of two tries; a SIGTERM just then would have skipped the drain. A node now waits for up to a
second after it last had a leader, and in two more tries none of 49,000 answers was a 503.

**Two ways in which a rollback failed,** both found by trying it by hand. After a `confirm`, a plain
`config rollback` went to the version before, which has the same text, so it now looks for one that differs.
And the rule that half of the nodes must be in service held for every change. A wrong gateway on two nodes of
three took them out of service, and then nothing could undo it. The rule now guards only a change of the seats.
