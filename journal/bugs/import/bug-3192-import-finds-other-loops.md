# Bug 3192: `import` does not list that loops differ under a second AS

**Open.**

**Who found it.** A tester of real routers.

**How it showed.** BIRD and the cluster each reflected a path that the other refused.

**The cause.** By reading: BIRD knows only each protocol's own AS, and FRR counts the one that it prepends.

**What is left.** No fix has been tried. The proposal: List files with two local ASes, and `allowas-in` beside `local-as`.

**The test.** `imported_local_as_finds_other_loops.py`, which is expected to fail.
