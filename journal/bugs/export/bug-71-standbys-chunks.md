# Bug 71: a standby kept its owners' export caches, outside any budget

**How it showed.** As part of the memory that passed the budget in [bug 12](../flow/bug-12-behind-under-attack.md).

**Cause.** A chunk crosses a link once, and the standby kept it until the owner no longer had it. So it held the cache of every node for which it
stands by, and nothing counted that.

**Fix.** Such chunks have a 32nd of the budget, which is taken from export's share and divided among the owners. An owner has its standby forget those that it
named longest ago. They count as the links' memory.

**Test.** `a_standby_keeps_only_its_share_of_the_chunks_in_an_owners_cache` in `node/replication/tests.rs`.

**Cost.** A chunk that is named again after it was forgotten crosses again. Below a budget of 1.1 GiB export has a sixth less room, and above it routes have
up to 176 MiB less.

**Wrong guesses.** None.

**A second reader** looked for a chunk that is forgotten while it is half sent, goes ahead or is named by a waiting order, and found no harm. That was by reading only.
