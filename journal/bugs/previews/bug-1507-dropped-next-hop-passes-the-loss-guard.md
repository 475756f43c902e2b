# Bug 1507: a dropped next-hop rewrite passed the loss guard

**Who found it.** A tester of the fixes in the IGP.

**How it showed.** Before any BGP-LS table, removing a policy exposed a tracked next hop. The routes went when the table came.

**The cause.** The fix of bug 1402 looked only at the new policy.

**The fix.** A changed import policy that used to set a next hop cannot be previewed then either, if anything is tracked.

**The test.** `dropped_next_hop_passes_the_loss_guard.py`.

**The cost.** None.
