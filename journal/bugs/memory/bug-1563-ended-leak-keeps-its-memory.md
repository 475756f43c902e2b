# Bug 1563: a leak that has ended keeps a fifth of route memory, and an honest transit is closed for it

**Open.**

**Who found it.** A tester of the core.

**How it shows.** A transit fills 26% of route memory. Another peer leaks IPv4 routes and is closed. With the same paths as before, and no tombstones, route memory stays 44% full.
A second transit's IPv6 table, which would take it to 62%, gets Cease 6/8 and a hold-down of 300 s. 0.2.0 has it too.

**The cause.** Tables keep the room that the leak made them take. The shards' hash tables shrink only when under an eighth full (`KeyMap::trim`). By reading, the array and index of attribute sets (rib/src/pool.rs) never shrink,
and the Loc-RIB packs its decisions only when two thirds are vacant. New routes of the same family can use all that room, but those of another family cannot use the hash tables'.

**The attempt.** [earlier-trim](../../../experiments/earlier-trim.patch) shrinks a hash table when it is under a quarter full, and leaves it less room to spare. One run each:

| route memory | before the leak | after it | with the second transit |
| --- | --- | --- | --- |
| as it is | 26% | 44% | closed |
| with the patch | 26% | 37% | 72% |

The case then passes, but with only three points to spare, and 11 of the 18 points stay. It was not kept. All shards that are due are rehashed in one step, and with the patch that can happen to a table that has lost under half of its routes.
That pause was not measured with millions of routes. A whole fix must shrink by slices, and must also move attribute sets, whose offsets every path holds.

**The test.** The case `ended_leak_keeps_its_memory`, which is expected to fail.
