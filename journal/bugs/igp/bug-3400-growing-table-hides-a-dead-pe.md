# Bug 3400: a dead PE stayed best while the kernel's table grew

**Mended.** No release had it. It came with the fix of [bug 3160](bug-3160-half-a-table-is-kept.md).

**Who found it.** A tester of the fixes, with BIRD.

**How it showed.** With four new routes a second, a client kept a dead PE for 46 s, until the growth ended.

**The cause.** Each new largest or smallest size passed for a daemon in the middle of its table, and began the wait for a calm table again.

**The fix.** Only a change of over 100 routes within eight reads does so. A prefix that has just left is lost after eight reads, however fast the table grows.

**The tests.** `bug_3400_a_dead_pe_is_lost_while_the_table_grows_or_shrinks` and `growing_table_hides_a_dead_pe.py`.

**The cost.** A loss in a table that keeps changing counts after 2 s, where 0.3.0 took it at once. It still waits for as long as the table shrinks by over 50 routes a second, or grows so fast under a writer that never saw the route.
