# Bug 58: the log piled up behind a stuck worker

**How it showed.** A node whose first worker thread was stopped was taken out of service, and then grew to 768 MiB of its 256 (`log_piles_up`).

**Cause.** The leader waits only for nodes in service. The mailbox took 262,144 letters, of up to a megabyte each.

**Fix.** The decisions that wait are counted in bytes, in the mailbox and in the worker's own queue, where they would gather if it were starved and not stuck. Beyond a quarter
of the budget the process ends, as it did at the limit of letters. It copies the Loc-RIB when it has restarted.

**Test.** `the_log_waits_for_a_stuck_worker_only_within_the_budget`.

**Cost.** A node that is out of service and far behind is restarted, where it might have caught up. The quarter is not set aside: such a node encodes nothing, and has no sessions to hold.

**Wrong guess.** To drop the letters and have the worker copy the table. A thread that is stuck does not come back to do so.

**A second reader** looked for a burst that ends healthy nodes. The leader waits when a node in service is 4 MiB behind, and the limit is at least 64. The case was not run again.
