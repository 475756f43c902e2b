# Bug 259: `diff` said "No session is reset" for an import policy that splits shared attributes, and the feed was closed

**Who found it.** A tester of the commands and the API.

**How it showed.** A feed had 200,000 prefixes, twenty to a set of attributes. A new policy set a MED for each of twenty /8s. Routes went from 29% of their share to over 70%, and the feed was closed.

**The cause.** The forecast counted only the bytes that a policy adds, and not that one which edits by prefix can give each prefix a set of its own.

**The fix.** If any import policy both tells prefixes apart and edits, every route is reckoned at its unshared size (`control/src/forecast.rs`).

**The test** is `it_is_foreseen_that_edits_by_prefix_split_the_attributes_that_routes_share`, and the case `diff_misses_split_attributes`.

**The cost.** With such a policy in force, `May end` comes at every change of import once the unshared routes would pass about a fifth of the share, even if that policy stays as it is.
