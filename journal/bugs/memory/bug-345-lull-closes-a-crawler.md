# Bug 345: when input went quiet, a crawling client was closed for prefixes that came and went

**Who found it.** A tester of the fixes of bugs 234 and 294.

**How it showed.** Clients that had crawled through a closing pass for 80 s, on nodes that swept tombstones, got a Cease 3 s into the next lull (`lull_closes_a_crawler`).

**The cause.** A cursor keeps the moments at which it was sent chunks apart, as sweeps leave gaps between them. Giving a pass up, and a release from the quarantine, still joined them with no heed to gaps.

**The fix.** One function joins spans, and takes in no gap unless there are over 256. That was 64.

**The test.** `a_peer_that_has_crawled_past_many_gaps_may_leave_its_closing_pass`.

**The cost.** A cursor may have up to 256 spans, if its peer takes over half a minute for each chunk.
