# Bug 165: what a worker had asked of one generation took effect in the next

**How it showed.** By reading, and then in a test of the cluster. A worker's proposal is held up while the other two nodes restart, and its own node founds a generation with them in the same process.
The new log then committed it. In a test that was not kept, a worker took such a batch into its Loc-RIB, and then panicked over a proposal that it had not counted. So the other nodes would advertise
routes of sessions that had long ended, until that node's shards had been read again. No run on real processes has shown it: a thread must stand still from before the old generation ends until the new one runs.

**Cause.** A request was fenced only by a tenure or an epoch. Those are indexes of the log, which begins anew in each generation, so every founder has the same ones again. `Event::Reset` clears
the requests of the log's thread alone, and only when that thread reads it. The same went for a declaration, and for the word that a joiner has its copy.

**Fix.** These three requests name the generation of the map that they were made under, and the member ignores those of any other.

**Test.** `what_a_worker_asked_of_one_generation_has_no_effect_in_the_next` in `cluster/tests/faults/generations.rs`. Without the fix the proposal and the declarations both take effect. It has no joiner.

**Cost.** Eight bytes in a request, which never leaves its node. No format changes.

**Wrong guess.** That founders always wait for old leases, which would leave a late thread two seconds to catch up. They do not if all the configured nodes are fresh.
