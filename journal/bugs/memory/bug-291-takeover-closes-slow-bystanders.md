# Bug 291: Once a stalled client has been given up, a takeover or a drain closes other clients that are merely slower than the churn

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md, P1: "If a node dies, crashes, pauses or restarts, no established session ends". P6: "whatever a peer fails to read, costs no other peer its session", and "However far behind a client is, no other peer is
closed for that, and it is not closed for the prefixes that came and went meanwhile". P7: "No `stratus` command and no SIGTERM ends a session that it did not name beforehand".

**Trigger.** Three nodes, `budget_mib = 256`. Client X stops reading, and a feed withdraws 500,000 prefixes. Only then six other clients connect. They never held one of those prefixes, and read all the time, at 200 kB/s, which is slower than the churn of their 20,000 routes.
A minute later the share reaches about 60%, and X is given up, as documented. The share falls to 45%. One node is killed, or drained.

**Seen.** Within 2 s, both of the readers that the node owned get Cease 6/8 from their new owners. Kill: 3 runs of 3. `FAULT=drain`: 1 of 1. `CONTROL=1` (X reads, the node is killed): passes. `FAULT=none` (X is given up, no fault): passes.

**Cause** (read; the controls agree). `Tombstones::sweep` (crates/node/src/memory/tombstones.rs) calls `table.abandon_up_to(old)` as soon as any reader is given up. That is one index for the whole table, and does not say whose spans were left out.
`Turn::pull` (crates/rib/src/export/table_exporter.rs) refuses every cursor that is new to the node and `is_blurred_since_before(table.abandoned())`. A client that stays slower than the churn never has a pass that leaves nothing out,
so its `blurred_since` stays old for good. It is refused at its next move, however much later, although the sweep kept all that its spans needed. Copies of the table inherit the index.
journal/bugs/bug-22 says that this "may end a session needlessly", but the bug is listed as mended, and neither the README nor the guarantees have it.

**Elsewhere** (read). The same index is raised with no reader given up, when `is_pressed` and `told < old`, and when the made-up laggard of `all_laggards` is given up.

**How ordinary.** An ordinary fault or a drain, after a documented give-up (so memory was short once), with clients that have been slower than the churn since 36 s before it.

**The fix.** A table remembers the spans that it has abandoned, and refuses only a cursor that may hold a route of one. And a closing pass with nothing deferred ends `blurred_since`, as it has dealt with every entry.
The first spares readers that came after the stalled client, and the second those that were there before it.

**The test.** `a_peer_that_is_slower_than_the_churn_is_not_refused_for_another_that_was_given_up`, and the case `takeover_closes_slow_bystanders`.
The model of sweeps now notes only the spans that it leaves out, as a node does. That is stricter: it accepts fewer refusals, and fewer can hide a stale route.

**The cost.** Up to 64 spans in a table, and in each piece of its copy (version 8 of the protocol).

**What is left.** A reader that has ended no closing pass since before the other stalled, which is over 36 s, is still refused at a move. So is one that has ended none since a sweep by a node that heard no reports.
Only a name for each session in the reports would tell those apart.
