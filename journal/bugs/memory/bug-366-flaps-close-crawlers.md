# Bug 366: If a few routes flap, crawling clients are closed for prefixes that came and went

**What c695199c leaves of bug 294.** Its journal says in one sentence that the *source* can still be closed "where withdrawn prefixes keep coming back in most shards". The README does not list that, it has no case, and it is the clients that go.

**Who found it.** A tester of faults and limits.

**Promise.** G41, guarantees.md, Memory: "However far behind a client is, no other peer is closed for that, and it is not closed for the prefixes that came and went meanwhile."

**Trigger.** `crawler_closes_a_feed` with one more line: 50 of the feed's 30,000 routes a second are withdrawn, and come back 0.2 s later. No fault.

**Seen.** At 2cdeaccb 4 and 6 of 6 clients get Cease 6/8 while the churn goes on (2 runs of 2). A node logs "9600 withdrawn prefixes are forgotten for want of memory". The clients held under 30,300 routes, and next to none of the host routes.
With CONTROL=1 (no route comes back) nobody is closed (1 run).

**Cause (read).** `leave_out_newborn` sets `may_revive` if *any* tombstone of the row's shard has come back since the pass began, and the cursor then holds the whole table as of that chunk's moment. That pins the 9,000 newborn host routes
of each moment, although the pass left them out. Each client has its own dozens of moments, the pinned tombstones outgrow the room, and `give_up` drops the clients. With real churn every shard has a prefix that comes back within seconds, so the fix of c695199c rarely applies.

**How ordinary.** Plain use, on nodes that are short of memory, with clients that crawl for over a minute.

**The fix.** None. The case still fails after the fixes of bugs 291 and 292. These ways were worked through, and none was built.

- To keep a moment only for the shards that need it. A chunk has routes of all shards, and about half of them have had a flap.
- To leave revived routes out, like newborn ones. A route that flaps would then never be sent, which is what a closing pass is for.
- To count only revivals of tombstones that some node may have forgotten. Each node's report would promise how far it lets others sweep. That mends short flaps only,
  and a node that sweeps while out of service keeps no promise, so a client could keep a stale route after a takeover. That is worse than this bug.
- To keep a moment only for a route that was withdrawn at the end of the pass, as the cursor pins any other anyway. Each node would need the times of all recent flaps, and about every second chunk has such a route.

The cause is that nodes disagree on when a route was born. If the log said which tombstones are forgotten, no moments would be needed at all.

**The test** is the case `flaps_close_crawlers`, which is expected to fail.

**A last look.** Nothing was tried, as the way that is left takes a new kind of entry in the log.

**Mended since.** The exact export has no tombstones, moments or closing passes, so the cause is gone. The case, unchanged, [passes](../../cases-of-0.2.md), and must from now on.
