# Bug 3160: when all nodes lost the IGP, half of a table was kept

**Mended.**

**Who found it.** A tester of connectors, with BIRD and 20,000 loopbacks.

**How it showed.** A fifth of the prefixes left living exits for their backups, for the whole outage.

**The cause.** BIRD deletes its routes one by one. Any table that was not empty counted as whole, and the last such read was what stayed.

**The fix.** A loss counts only once the table has stopped shrinking or growing fast. After an outage, or with routes on under half of the nodes, the loss of over a third of the prefixes is doubted for 25 s. One table does not decide while most nodes are late with theirs. [The design](../../kernel-costs.md) has the details.

**The tests.** `half_tables_and_interrupted_dumps_lose_no_next_hop`, `bug_3160_the_first_routes_after_an_outage_are_not_the_igp_for_a_while` and `kernel_costs_freeze_half_a_table.py`.

**The cost.** A loss counts one read (0.25 s) later. One of over 100 routes, one in a flapping table and one just after a change of writer count about 2 s later.

**A wrong guess.** That two equal reads are enough. A daemon can pause, and a flapping table never gives two.
