# Bug 983: a cluster served by an expired trial after a loss of power

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** For 0.7 s a disabled peer had a session, and a client its route.

**The cause.** Nodes entered service at once, while the API looked for an overdue rollback once a second.

**The fix.** The leader lets a generation begin to serve only with a configuration that its API has cleared. The API clears none that is overdue, and rolls that
back first, which needs neither nodes in service nor disks.

**The test.** `a_cluster_that_returns_after_a_trials_time_never_serves_by_that_trial`, and the case `expired_trial_serves_after_a_power_loss`.

**The cost.** A cluster begins to serve up to 20 ms later. A node without a majority polls its status every 20 ms.

**Wrong guesses.** To roll the record back as the process starts. The time can run out while it waits for the others, and the newest record may come from
another node.
