# Bug 1674: a node that came back had its sessions' ends told twice

**Who found it.** A tester of the latest fixes.

**How it showed.** Sessions ended just before their owner was paused or cut off. `events` listed each end twice, and the last error was no longer the true one.

**The cause.** [The fix of bug 1456](bug-1456-hung-node-loses-events-silently.md) wrote an end in the absent node's place, which outranked the true one.

**The fix.** That fix is undone.

**The test.** The case `returned_node_has_ends_told_twice.py`.

**The cost.** Bug 1456 was open again, until it got another fix.
