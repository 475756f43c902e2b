# Bug 1271: filtering a BGP-LS producer passed the loss guard

**Who found it.** A tester of the operator's tools.

**How it showed.** Four routes were said to be lost, and a client lost all 500, as their next hop became unreachable.

**The cause.** The preview kept the present costs.

**The fix.** If the table would gain, lose or change a BGP-LS route while costs are learned, the change cannot be previewed. Removing one of two equal producers still can.

**The test.** `filtered_topology_passes_the_loss_guard.py`.

**The cost.** Such a change needs `--allow-loss`.
