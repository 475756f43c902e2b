# Bug 374: one peer's refresh markers made the shards' work quadratic

**Who found it.** A tester of the fix of bug 359.

**How it showed.** A client sent 80,000 prefixes with one attribute set, and an empty refresh before each. After a node's death, another peer's next change took 5 to 18 s.

**The cause.** Each epoch of a set was an item of the pool under the same hash, so every lookup walked them all.

**The fix.** Each epoch has a hash of its own: see [bug 359](../memory/bug-359-refresh-doubles-attribute-sets.md).

**The test** is the case `many_epochs_slow_the_shards`.

**The cost.** None is known.
