# Open: bugs 88 and 90, a recovery that stops half-way

**How it showed.** Three nodes of five were lost while a change awaited `config confirm` (88), or while a survivor was drained (90). `cluster recover` founded a
cluster, and then failed with "the cluster runs, but cannot remove n2, n3, n4". The dead nodes stayed in the configuration, so after the next loss of power the
survivors formed no cluster. Bug 90 came with the fix of bug 68: before that, a new generation forgot the drain.

**Cause.** The second step of a recovery is an ordinary change of configuration, and is refused like one. That is from the messages; no fix has been tried.

**Test.** `recover_before_confirm`, and the same with `drained`.
