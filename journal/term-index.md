# An index of a policy's terms

## The problem

Generated policies have a term for each customer's community, AS, prefix or route distinguisher. Each route was held against all of them ([bug 1803](bugs/deciding/bug-1803-policy-costs-all-its-terms.md)).
Only AS-path expressions had an index.

## The options

| option | |
| --- | --- |
| Make a term that fails cheaper, as the bounds of bug 743 did for prefixes. | That had left 7 ns a term, and 72 µs for 10,000. |
| Compile the terms into a decision diagram. | Terms see the edits of those before them, and a diagram can grow exponentially. Not built. |
| **List each term under what it asks for,** and try those that a route's own values find. | Chosen. The index only rules terms out, so a fault in choosing a list costs time and no verdict. |

A term is listed twice: by its destination (a prefix's smallest covering block, or a route distinguisher), and by its path (a community, an AS or the peer). Of several conditions, the one with the shortest lists so far is taken.
A route tries the terms that both halves give. A term that adds a community, or prepends, adds what those find.

A term that needs over 64 entries, or has its condition under `not`, is tried for every route. So are all terms of a chain with fewer than 16 listed ones, and of further chains once the indexes take 32 MiB.

## What it gains

`cargo run -p stratus-config --example policy_speed`, at optimisation level 2, one run each on a busy machine. No term matches.

| terms | one community each, before | after | one prefix each, before | after |
| --- | --- | --- | --- | --- |
| 16 | 727 ns | 208 ns | 138 ns | 115 ns |
| 1,000 | 43 µs | 246 ns | 7.4 µs | 163 ns |
| 10,000 | 470 µs | 549 ns | 72 µs | 677 ns |

What still grows is the set of candidates, which has a bit for each term. Compiling 10,000 terms takes 4 to 11% longer.

On three nodes with 10,000 export terms, changing 20,000 routes fell from 17.8 to 0.4 processor seconds, serving new clients from 10.2 to 0.1, and a change of the configuration from 31.9 to 2.1 (one pair).

## Two traps

- A stretch of expressions that a path has missed is remembered for the next route with that path. A term that this index has skipped must end the stretch, as the next route may have its community.
- A destination's class has a bit for each term until the bits run out, and is a hash from then on. Setting a bit in that hash would have merged classes.
