# Measuring

The first figures were taken by hand in four sittings, at four commits, on virtual machines whose host
has other tenants. Three things went wrong, and `make bench` is shaped by them.

**The host's noise can be as large as the effect.** All virtual processors together waited for the host
1 to 11 s in each of our `kestrel` runs, 11 to 16 s in the first version's, and 40 s in a `kestrel-slow`.
That run had the others' p99 go from 28.9 to 37.5 ms, which misses the must; on a quiet machine it went
from 24.2 to 25.2 ms. So the programs now take turns, seed by seed, and each run records that wait.
No run is dropped for it, and repeating a run does not replace it.

**One run of `limit` is no floor.** It once took 6.58 s to join, on half of our processor time, which made
us look three times as fast as the machine. On another machine it took 1.53 s and we took 1.83 s.
So ratios are now to its fastest run, and only within one sitting.

**Figures written into prose go stale.** The page had a paragraph of remarks under each table, and each was
true of a different commit. Now every figure on it comes from the results file, with its commit beside it.

**Taking turns does not cure drift.** In the sitting at commit 5623545 the machine became about a third faster after the third
`kestrel` of ours, as `limit`'s processor time showed, though it never waited for its host. Our skewed p99 was 30.5, 24.8 and
25.4 ms. The first version's was 93.3, 40.9 and, just after the change, 12.8. Our load took 5.5, 3.5 and 5.3 s, and about 3 s in
most later runs. A small build also ran beside some of these. So compare rows of the page only within one table, and
even there a third may be the machine.
