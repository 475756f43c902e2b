# Bug 3128: concurrent bulk edits took a node past its budget

**Mended.**

**Who found it.** A tester of access.

**How it showed.** 24 edits of 1 MB in chunks, or 120 of 220 KB, took a node to 440 MiB of 256.

**The cause.** Only a Content-Length of over 256 KiB made a body wait for the others.

**The fix.** Every body of over 2 KiB waits in its socket for room in one allowance: 1 MiB for all short ones, and one long one. A body of unknown length counts as long, and has the same limit.

**The test.** `all_bodies_count_however_they_are_sent`, and `chunked_edits_pass_the_budget.py`.

**The cost.** At most four bodies of 256 KiB are worked on at once.
