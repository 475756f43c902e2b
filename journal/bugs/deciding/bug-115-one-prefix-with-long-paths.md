# Bug 115: asking about one prefix took nodes past their budget

**How it showed.** Fifteen peers each sent 250 paths to one prefix, with one set of 60 KB. `explain` refused to show them, but had by then taken nodes from 39 MiB to 568 of their 256 (`many_long_paths`).

**Cause.** [The limit](../memory/bug-55-listing-memory.md) was checked by the node that was asked, after every path had been copied and sent there.

**Fix.** A worker stops copying the paths of one key at a 128th of its budget. The last that it sends has no attributes, so a node with a larger budget knows too that the list was cut, and refuses it. The case now peaks at 47 MiB.

**Test.** `paths_that_would_not_fit_as_text_are_refused`, for the cut. Only the case shows that the workers make it.

**Cost.** An MRT dump stops with an error at such a prefix, as `show route --from` already did. Neither error names the prefix.

**A second reader** followed the cut through `explain`, both kinds of listing and the MRT dump, saw the test fail without it, and ran the case. Nothing was found.
