# Bug 392: `diff` said "No session is reset" when import stopped stripping an attribute, and the feed was closed

**Who found it.** A tester of the operator's tools.

**How it showed.** Import took 2 KB of communities off each of a feed's routes. The operator removed that term, or the `discard`, and the feed was closed for want of memory.

**The cause.** The forecast looked only at the new policy, and took each accepted route to be in the shards at its full size already.

**The fix.** The one bound of [bug 399](bug-399-diff-misses-new-winners.md).

**The test.** `the_routes_that_are_refused_stripped_or_outranked_may_be_the_heavy_ones`, and the case `diff_misses_stripped_attributes`.

**The cost.** See there.
