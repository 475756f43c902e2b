# Bug 320: a trial was never rolled back while the leader's main thread hung

**Who found it.** A tester of the operator's tools.

**How it showed.** After `apply --confirm-within 3s`, the leader's main thread was stopped, and its others ran on. 30 s later the change was still in force, and the other nodes said "rolled back in 0 s".

**The cause.** Only the leader rolled back, on the thread that serves its API. Nothing takes a leader out for that thread.

**The fix.** After 5 s the first other node does it, and each further one 15 s later. It names the version that it replaces, so the log takes only the first.

**The test** is `a_trial_is_rolled_back_once_although_the_leader_does_not_do_it`, and the case `trial_outlasts_a_stuck_leader`.

**Wrong guesses.** At first all nodes tried after 3 s. A tester of the fix showed that with a long configuration they then passed their budgets (`all_nodes_roll_back_at_once`).

**The cost.** If a rollback takes the leader over 5 s, another node prepares it in vain, and will log that.
