# Bug 2682: what no share counts takes a node past a small budget

**Open.** It breaks P6's bound on memory by up to 11%, with a budget of 320 MiB and route memory nearly full. No session ended and no route was wrong.

**Who found it.** [The outside check](../../check-of-0.3.md), at f786a859.

| peak of 320 MiB | 4833e38c | f786a859 |
| --- | --- | --- |
| `paused_growers_pass_the_budget.py`, the case of bug 1692 | 302, 318 | 355, 324, 335 |
| the audit's `all-at-once` | not run beside it | 312 in the growth attack, and 338 in the next |

**What is known.** It is the first cause of [bug 497](../sessions/bug-497-growers-get-bystanders-closed.md#growing-peers-are-paused), and has grown. The budget leaves 104 MiB for what is not counted.

- In the case, both programs counted 220 MiB at the end. The rest was 96 MiB before, and is 101 to 112 now. The route history has 4 of those, and the program's resident pages have grown from 32 to 34.
- Old values took 100 MiB there, where their room is about 60. The manual allows that for clients that keep reading. They grow when growers are closed.
- In the growth attack on three cores, the rest reached 145 MiB beside 178 that were counted.
- The audit's next attack peaks at 196 MiB by itself. So its 338 rests on what the growth attack had left behind.
  After it a node still had 132 MiB, of which it counted 13. We take that for the allocator's holes, but did not sample the heap.

**Remedies that were weighed, and not built.**

| | why not |
| --- | --- |
| Take the route history's share out of route memory | By reckoning it saves about 7 MiB of the 4 to 35, and changes every documented capacity. |
| Close growers sooner once the process nears its budget | Closing turns routes into old values, and the process went on growing after that. Holes that an attacker has left would also count against honest peers. |
| Unmap the program's unused pages | The resident size would fall, and the machine would gain no memory. |

**What may help** is a base of about 96 MiB instead of 64, with a larger least budget. Until then, leave a small budget a fifth more of the machine than it names.

**Tests.** That case is expected to fail. So may `make audit PARTS=all-at-once`.
