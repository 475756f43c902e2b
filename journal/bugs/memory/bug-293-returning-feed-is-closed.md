# Bug 293: A feed that reconnects with exactly the table that it had is closed for growth, and held down

**Who found it.** A tester of faults and limits.

**Promise.** docs/configuration.md, [memory]: "An eighth of what it had then does not count, nor does a return to what it was allowed before, while a sixteenth stays free". docs/guarantees.md, P6: "What a peer costs is charged to its address, on every node and
across its reconnections", and "A peer whose table only churns is never closed for another's growth".

**Trigger.** Three nodes, `budget_mib = 256`, no fault of a node. Four feeds load the same prefixes in turn, and fill 80% of the share. None is closed. The second, whose paths are backups, closes its connection, comes back 3 s later and sends the same table.

**Seen.** It gets Cease 6/8 ("its routes went on growing when n2 was short of memory") and a hold-down of 300 s, with a fifth of the share free. 3 runs of 3. `CONTROL=1` (it sends the table again on the same session) passes.
Withdrawing and announcing the same table on one session passes too, and so does the reconnection at 75%.
`FLAP=1`: at 83%, the first feed, loaded before the share was half full, withdraws its table and announces it again. It was closed in 2 runs of 3, and its control passed.

**Cause** (read). A feed with no best path has no charge once its session is gone, so it drops out of `census.charges`. `Baseline::follow` (crates/node/src/memory/payers/growth.rs) then forgets its starting size (`retain`), and
`Payers::name_growing` (payers/mod.rs) rebuilds `allowances` only from peers that are charged, so `most_bytes` goes too. Its return counts from nothing, against the room that later feeds have left. Bug 181 is mended only for dips that leave some charge.
For `FLAP=1` we did not find which rule fires. The dip takes the node below three quarters, so that count starts again, and the flap itself adds 3 to 4% (payers of tombstones, capacity).

**How ordinary.** Plain use (an upstream's session flaps), on a node that is past the warning at 70%, but whose routes fit.

**The fix.** A peer's allowance outlasts its routes and the count. It also remembers how much of the peer's charge did not count as growth, which is what the flap of the first feed lost when the count began again.
Both parts shrink to what leaves a sixteenth free ([bug 1561](bug-1561-best-transit-is-closed-on-return.md) has changed when). Sizes are noted about once a second also while half is free (`return_below_half_is_forgotten`).
And a return to the fullest moment of the last count may pass seven eighths, as one to a moment below three quarters already could (`fast_return_passes_seven_eighths`). A tester found those two.
Every node tells these allowances to one that enters service, which may never have seen the feed's table (`RESTART=1`).

**The test.** `a_feed_may_come_back_with_the_table_that_it_had_and_with_little_more`, and the case `returning_feed_is_closed`, also with `FLAP=1`. `but_not_to_room_that_another_has_taken_meanwhile` holds the other side, and the two tests after it are for the tester's finds.
`also_on_a_node_that_has_started_while_it_was_away` is for a new process.

**The cost.** Three numbers for each of at most 8,192 absent peers. A peer that once had a large table may return to it as far as seven eighths, where a newcomer is stopped sooner.
One more message in the feed (protocol 9).

**What is left.** If a node dies while the feed is away, the part of its table that comes with that node's shards counts as new (`RESTART=1 DEAD=1`, which is expected to fail).
The survivors would be 91% full, and a feed is also closed if none has left. That is [bug 205](bug-205-work-passes-seven-eighths.md).
