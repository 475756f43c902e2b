# Bug 425: a first table did not wait for a change of import

**Who found it.** A tester of faults saw an end marker lack routes just after such a change. The author isolated it.

**How it showed.** `config apply --no-wait` had import refuse 100,000 routes and let as many others in. Clients that connected then were sent up to 98,000 refused routes,
and End-of-RIB without as many of the others (`first_table_of_old_import`). O46 says that a first table waits if the change altered what the peer is sent.

**The cause.** A first table waited only while its update group was in a transition, which takes a change of export rules. The search's judge read the promise in the same way.

**The fix.** No first table begins until all shards have stated the policy version that was the newest at the session's first turn (`node/exporting/subscriber.rs`).
That holds for every change, as one of costs or of peers alters routes too. This does not wait for later changes. The older wait for a transition still does ([bug 453](bug-453-overlapping-changes-keep-first-tables-away.md)). A peer that is sent nothing does not wait.

**The test.** `a_first_table_waits_for_a_change_of_import`. The judge of changes is stricter: a session gets no configuration from before the last change. Without the fix that fails in 4% of its runs.

**The cost.** A peer that connects during any change gets its first route only when `apply` returns. That is a barrier's time, or seconds if shards are read again.
With all nodes 53 ms apart, a tester saw 21.7 s where it was 0.2. No format changes.

**Wrong guesses.** That the tester's `apply` had waited. The cases set `STRATUS_NO_WAIT`. With a command that waits, 108 markers under 36 changes and 23 faults lacked routes twice.
Both were of slow clients, whose table had begun while import still refused those routes. To such a table they are new routes, which may follow the marker ([bug 340](bug-340-bursts-make-closing-pass-long.md)),
and one reflector would have withdrawn them. The same goes for a refresh that begins before the change is through, of which only "the old rules or the new" is promised.
