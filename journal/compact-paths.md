# Compact paths, and prefetching

## The problem

A study of 4833e38c counted what one path costs on one core: 460 to 790 ns to import and store, 690 to 1,100 ns a prefix to decide, and 350 to 580 ns on every node to apply.
A cache miss took 290 to 350 ns, or 13 to 17 when many overlapped. The old read-ahead made whole lookups, which branch on what they load, so few did overlap.

A path took 28 bytes in a block for each route, in the order of arrival. A ranking read the attribute set of every path, and so did the test whether a change is outranked.

## The paths

| option | |
| --- | --- |
| 8 bytes a path, with its merit in its set (the study's plan). | Each comparison is then a cache miss, and a set outgrows its cache line. Not built. |
| Intern merits, and keep an id in the path. | A further table with counts, which AIGP would fill. Not built. |
| **16 bytes: the merit in four, and a one-byte hash of the next hop.** | Chosen. |
| Sets in one array of our own. | It would redo the allocator's size classes to save 8 bytes a set. Not built. |

- The short merit keeps the order of merits. A value that does not fit cuts it off, and the set then keeps the whole: AIGP, MAC mobility, LOCAL_PREF from 65,535, and AS paths from 255.
- Paths lie in that order, so a decision reads a prefix of the list. Next hops whose hashes collide only make that prefix longer.
- A route's only path lies in its entry. A list of more than 48 has a hash index from a path's name to its merit.
- The ranker knows a repeat by the ids of the leading paths, where it used to copy and compare their attributes.
- What was last proposed is one hash, with the payload folded in.

## Prefetching

The study's patch computed the address of a bucket from hashbrown's private layout, and needed `unsafe`. It saved 12 to 14% of the nodes' processor time in most pairs of runs.
Now a lookup is taken in steps through public calls: `iter_hash` loads the tags without a branch, and its first item is a reference that has not been read. The crate `branches` has a safe prefetch.
The price is that the tags are loaded and not prefetched, and that the place of a new key is not known beforehand.
