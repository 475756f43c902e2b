# Bug 408: a spare's disk captured a sound node that restarted

**Who found it.** A tester of the fix of bug 357.

**How it showed.** A spare from a bench with the names n3 and n4 was put into a running cluster. About one restart of n3 in six then left n3 out, or made the two found a rival.

**The cause.** While any neighbour had a leader, a fresh node took any record with a higher stamp, from anybody. Members do not say what their disks hold, so nothing outnumbered it.

**The fix.** A node that hears a cluster takes only the record that is in force there. Meanwhile it also says that it has not heard enough, so that no stranger founds with it.

**The test** is `a_spare_captures_no_node_that_restarts_…`, and the case `spare_captures_a_restarted_node`.

**The cost.** None.
