# Bug 453: overlapping changes of export keep first tables away for as long as they come

**Mended** by [moving views](../../moving-views.md): a view names the rules under which it was sent, so a first table begins under any. What follows is about the export of 0.1.0.

**Who found it.** A tester of the fix of [bug 425](bug-425-first-table-of-old-import.md). The earlier programs do the same.

**How it showed.** `config apply --no-wait` edited import and export every second, and one change took 3 s to go through 800,000 prefixes. A new client had no route for all 40 s, and its table 2 s after the changes stopped
(`overlapping_changes_keep_first_tables_away`). Changes of import alone, or commands that wait, do not do this. Nothing wrong is sent.

**The cause.** No first table begins while its update group is in a transition (`Turn::pull`), also one between versions that all came after the session began.

**What is left.** No fix was built. Since bug 425 the session itself waits for its own version, so that condition could go for first tables. But no first pass has ever begun under a transition, and that was not tried.

**The test** is that case, which is expected to fail.
