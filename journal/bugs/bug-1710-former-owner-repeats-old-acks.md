# Bug 1710: a former owner with an old map repeats old ACKs after a lease

**Who found it.** A search of fresh seeds: 641000300, one of 2,750. It fails alike at 260a25da and 4b9042f1.

**How it showed.** The leader was paused again and again, and suspended, while connections between nodes were reset. Its sessions moved. From 3.5 s on it sent ACKs, window probes and
resent output of those sessions, until the check stopped the run 2.02 s after another node had acknowledged more. Its map was then version 35, and the others' 347.

**The cause,** by reading. A suspension keeps a node's tenure, and `take_lease` asks only that the tenure is the same. So a node that hears heartbeats, but not yet the log, gets new leases for slots that it has lost.

**The harm.** What it sends was committed before (I2), and TCP ignores a lower ACK. No lost input, wrong route or ended session was seen, but the run stops at the check. It has not been seen on real processes.

**Open, and not tried.** A lease could name the log index of the node's last suspension, and count only once the worker has that map. That changes a message and the heart of failover, with no time left to search seeds for it.

**The test.** `a_former_owner_with_an_old_map_is_silent_after_a_lease` is expected to fail.
