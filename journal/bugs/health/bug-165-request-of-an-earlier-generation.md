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

**A second reader** found no hole, and saw the test fail with the fence undone. 500 seeds of the simulator passed, but in none was a request ignored, so they show only that no valid one was. The rest was only read.
A generation's number is its founder's incarnation, which is a new 64-bit hash after each fresh start. A worker has only maps that its member has had, so an ignored request is always one of a generation that the member has left.
A node that rejoins the same generation gets a new tenure. The other three requests have no fence. A late `Quarantine` names a peer and attributes that did cause a bug. A late `Halt` may cost the node one tenure.
A late `Progress` vouches for the node until the next report, and for its table only if it names the same snapshot, which a node that rejoins while routes are quiet may have again.
Between threads, a stage drops what was written before it left. The log's own stage does not, but a piece of a copy names its generation, and the next report replaces an old one.
