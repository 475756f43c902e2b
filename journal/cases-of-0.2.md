# The cases on 0.2

**The question.** Do the old bugs stay mended in 0.2, and do fresh seeds of `history.py` find new ones?

## All cases

All 615 rows of [`testing/cases`](../testing/cases) ran on ff4447b3. The logs of the single cases were not kept, so this is all that is known of that run.

- No case showed a lost or wrong route.
- It found bugs [740](bugs/bug-740-stop-resets-a-client-that-reads-on.md) and [742](bugs/bug-742-stalled-clients-take-more-memory.md), which are mended, and [741](bugs/bug-741-suspension-in-a-chain-of-cuts.md), which b5926c7e mended in part.
- The cases of the open bugs 366 and 445 passed.
- Two cases were changed, and [a second reader](last-check-of-0.2.md#the-second-reading) judged both. `long_path_filter_restart` keeps its 600 s.
  The longer rest in `hand_over_behind_hidden_backup` was a lighter load, so it was not kept.
