# Bug 260: `diff` said "No session is reset" for lifting a filter on long attributes, and the feed was closed

**Who found it.** A tester of the commands and the API.

**How it showed.** `attributes.max_bytes` refused 12,000 routes with 2 KB of communities each. The operator removed it, and their feed was closed for want of memory.

**The cause.** The forecast weighed the refused routes at the average size of all. Those that a filter refuses may be the heaviest.

**The fix.** They are reckoned at all the bytes of the Adj-RIBs-In that the accepted routes do not certainly take, up to 64 KiB each. [Bug 399](bug-399-diff-misses-new-winners.md) has since put a wider bound in its place.

**The test** is `the_routes_that_are_refused_stripped_or_outranked_may_be_the_heavy_ones`, and the case `diff_misses_long_refused_routes`.

**The cost.** `May end` comes earlier where thousands of routes are refused.
