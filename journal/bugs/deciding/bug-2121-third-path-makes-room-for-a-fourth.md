# Bug 2121: a third feed no longer fitted into the same memory

**How it showed.** Both cases of [bug 410](../memory/bug-410-backup-feed-is-overcharged.md) failed: on nodes of 256 MiB, a third feed of 520,000 prefixes was closed, where it had ended at 79% of the share before.

**Cause.** With [compact paths](../../compact-paths.md), a list of two paths grew to four. The Adj-RIBs-In had also grown by half, for the paths' ages.

**Fix.** A list grows by one path and a quarter. That costs one more reallocation up to four paths, which was not timed.

| feeds | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| MiB used on one of three nodes, before compact paths and ages | 73 | 90 | 108 | 125 |
| with the bug | 62 | 91 | 114 | 126 |
| now | 63 | 90 | 107 | 124 |

Each row is one run.

**Test.** `backup_feed_is_overcharged.py` and `better_feed_is_overcharged.py`. They end at 85% of the share, so little is to spare.
