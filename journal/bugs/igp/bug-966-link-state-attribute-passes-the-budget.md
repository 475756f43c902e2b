# Bug 966: a shared BGP-LS attribute took the computing node past its budget

**Seen.** A tester of overload found it. 120,000 routes with one attribute of 60 kB took 589 MiB of 256.

**Cause.** The read copied each route's decision, and held the copies of 16 shards.

**Fix.** It reads excerpts, which are bounded in bytes and copy each decision once, and keeps only what each route says of the graph.

**Test.** `link_state_attribute_passes_the_budget.py`.

**Cost.** None.
