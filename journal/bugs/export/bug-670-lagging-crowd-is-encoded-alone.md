# Bug 670: hundreds of lagging clients took minutes to catch up

In `kestrel-talking` on 32 cores, `load` had not converged after 130 s, about a minute after its last input. That breaks P3. No fault was needed.

The lab read all 1,260 sessions on four threads, so its clients were slow readers. But it also happened with that mended, once nodes had five threads.
Each node's 240 clients fell behind at different indexes, and from then on each was encoded alone, at 100 to 160 MB/s for the whole cluster. They had up to 24 GB to read.

**Fix.** [Lagging peers merge their views](../../merging-views.md).

**Test.** `a_crowd_that_has_fallen_behind_at_different_indexes_shares_most_of_its_backlog`, and `kestrel-talking --threads 5 --prefixes 600000 --until load` by hand.
