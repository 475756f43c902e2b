# Bug 938: an old disk deferred all tables

**Who found it.** A tester of disks.

**How it showed.** All nodes awaited a retired peer.

**The cause.** The nodes' lists were united.

**The fix.** A peer that a majority's lists lack is dropped. A lost list has no vote.

**The test.** `a_peer_that_most_lists_lack_is_not_awaited_but_a_lost_list_says_nothing`, and the case `old_disk_defers_all_tables`.

**The cost.** A majority of old lists outvotes a new one.
