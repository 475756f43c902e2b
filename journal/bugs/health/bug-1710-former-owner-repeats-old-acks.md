# Bug 1710: a former owner with an old map repeats old ACKs after a lease

**Who found it.** A search of fresh seeds: 641000300, one of 2,750. It fails alike at 260a25da and 4b9042f1.

**How it showed.** The leader was paused again and again, and suspended, while connections between nodes were reset. Its sessions moved. From 3.5 s on it sent ACKs, window probes and
resent output of those sessions, until the check of I1 stopped the run 2.02 s after another node had acknowledged more. Its map was then version 35, and the others' 347.
What it sent was committed before (I2), and TCP ignores a lower ACK. It has not been seen on real processes.

**The cause.** A suspension keeps a node's tenure, and `take_lease` asked only that the tenure is the same. So a node that heard heartbeats, but not the log, got new leases for slots that it had lost.

**The fix.** The leader grants no lease to a node that lacks a change of placement older than 400 ms (`Placements` in `safety/lease.rs`). A former owner is then silent after 1.6 s, like a minority.
A new leader cannot know the age of the entries that it inherits, so a lease takes those at once.

| option | why not |
| --- | --- |
| A lease names the node's last suspension | Slots also move in a drain, or for a data-path fault. |
| A lease takes the whole log as of 400 ms ago, up to the latest placement | The prototype, which passed the seed and seeds 0 to 149. One fresh change of placement then silences a node that only lacks decisions, and each election gives a former owner 400 ms more. |

**The cost.** A node whose log lags while slots move falls silent after 1.6 s, half a second before it would be taken out.

**The test.** `a_former_owner_with_an_old_map_is_silent_after_a_lease`, and the unit test of `Placements`.
