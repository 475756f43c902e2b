# Bug 392: `diff` said "No session is reset" when import stopped stripping an attribute, and the feed was closed

**Who found it.** A tester of the operator's tools.

**How it showed.** Import took 2 KB of communities off each of a feed's routes. The operator removed that term, or the `discard`, and the feed was closed for want of memory.

**The cause.** The forecast looked only at the new policy, and took each accepted route to be in the shards at its full size already.

**The fix.** If a peer's import changes, and the old one removed or overwrote anything, the whole of the Adj-RIBs-In is reckoned as new. Overwriting counts because it makes sets alike, which shards then share.

**The test.** `it_is_foreseen_that_what_import_has_stripped_comes_back`, and the case `diff_misses_stripped_attributes`.

**The cost.** `May end` comes earlier for a change to any policy that sets something.
