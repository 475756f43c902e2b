# Bug 2403: with `igp.kernel_table`, one node's fault changed best paths

**Who found it.** A tester of the kernel's costs.

**How it showed.** A far node's metric rose from 30 to 31, which changed nothing. When the nearest node lost the route 35 s later, the client got another exit.

**The cause.** A rise needs two nodes, and each was measured from its lowest metric since the cost last rose. So any earlier rise, however old, was the second.

**The fix.** A metric that has stood for 30 s while the cost was right is the new measure. It cannot be at once, as a real rise may reach the far nodes first.

**The test.** `bug_2403_an_old_rise_far_away_is_no_witness_for_a_fault_of_the_nearest_node`.

**The cost.** The writer keeps 20 bytes more for each node and prefix.
