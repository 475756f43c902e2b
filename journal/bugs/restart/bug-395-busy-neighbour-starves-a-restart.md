# Bug 395: one graceful restart held up everybody's withdrawals, beside a busy peer

**Who found it.** Two testers, of the core and of the clients.

**How it showed.** A node was over 40 ms away, and one peer kept changing a losing path. Another peer of its node restarted, and was back at once. Its new session stayed in OpenConfirm for 8 to 45 s, and no prefix
of any peer was withdrawn meanwhile (`busy_neighbour_starves_a_restart`, `starved_restart_halts_withdrawals`).

**The cause.** The new session waits for a checkpoint of the old one's input. A checkpoint takes in the sessions that are ready, and an idle one is ready only at a tick. If checkpoints outlast a tick,
one is always running then, and the next begins with only the busy sessions.

**The fix.** A checkpoint that has outlasted a tick makes all sessions ready as it ends. So every session is in the next checkpoint that a tick asks for.

**The test.** `an_idle_session_is_in_the_next_checkpoint_though_each_outlasts_a_tick`, and the two cases.

**The cost.** While checkpoints are that slow, idle sessions are visited up to twice in a tick.
