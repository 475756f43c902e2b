# Bug 415: `events --follow` skipped events for a slow reader, without a word

**Who found it.** The author, while mending [bug 386](bug-386-followed-events-out-of-order.md).

**How it showed.** A follower was held while 14,000 connections failed. It then showed 10,303 of them, and went on.

**The cause.** A node keeps 8,192 events of sessions, and a follower got those that were left.

**The fix.** If the oldest event of a full list is one that it has not come to, a line says that some are missing.

**The test.** `a_follower_that_the_lists_have_overtaken_can_be_told_so`, and the case `slow_follower_misses_events`.

**The cost.** None.
