# The cases on 0.2

**The question.** Do the old bugs stay mended in 0.2, and do fresh seeds of `history.py` find new ones?

## All cases

All 615 rows of [`testing/cases`](../testing/cases) ran on ff4447b3. The logs of the single cases were not kept, so this is all that is known of that run.

- No case showed a lost or wrong route.
- It found bugs [740](bugs/sessions/bug-740-stop-resets-a-client-that-reads-on.md) and [742](bugs/memory/bug-742-stalled-clients-take-more-memory.md), which are mended, and [741](bugs/health/bug-741-suspension-in-a-chain-of-cuts.md), which b5926c7e mended in part.
- The cases of the open bugs 366 and 445 passed.
- Two cases were changed, and [a second reader](last-check-of-0.2.md#the-second-reading) judged both. `long_path_filter_restart` keeps its 600 s.
  The longer rest in `hand_over_behind_hidden_backup` was a lighter load, so it was not kept.

## Run again

These ran once with the fix of bug 742, on four cores of a 32-core machine whose load average was up to 100.

| case | result |
| --- | --- |
| 366, `flaps_close_crawlers` | Passed. 1,611,000 prefixes came and went, and the clients read on. |
| 445, `hidden_flood_passes_the_budget` | Passed. No session ended, and the largest peak was 136 MiB. |
| 456, `repeats_under_attack` | **Failed, but not for repeats.** No route was sent twice, and all tables were right. A restarted node took 76 s to become a standby, where the audit allows 60, as in the open [bug 497](bugs/sessions/bug-497-growers-get-bystanders-closed.md). The case so stopped after the first of its three tries, and 456 stays open. It was not compared with the program before that fix. |
| 210, `hand_over_behind_hidden_backup`, with its 1.5 s | **Failed**, as the cluster falls behind the noise and closes windows: [bug 743](bugs/upgrade/bug-743-refused-noise-closes-windows.md). No prefix was lost. |

## Fresh seeds of `history.py`

Issue 43 asks for 100. Seeds 94001 to 94088 ran once each on a release build of 9bbb6b9a, with the default four rounds. **All 88 passed**, 56 on three nodes and 32 on five.
Six labs shared 14 and then 18 cores, at a load average of 50 to 120. The slowest round's tables were right after 17.8 s, of the 30 s that P3 allows.

Seeds 94089 to 94100 were not run, as the time for the run was over. So these are 12 short of the 100.
