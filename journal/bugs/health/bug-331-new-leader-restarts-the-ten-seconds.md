# Bug 331: Each change of leader begins the 10 s for lost sessions anew, and all withdrawals wait meanwhile

**Who found it.** A tester of the core.

**How it showed.** Nine nodes. The three with all copies of one feed crash, and stay dead. A healthy feed then withdraws its 200 routes. Every 7 s the leader of the moment pauses for 0.4 s; five nodes always run.
Nothing is given up. 36 s after the crash, when the script stops, the client still holds the healthy feed's 200 withdrawn routes, and the 200 of the lost feed, whose own hold timer (9 s) has long expired.

**The cause.** The wait was the leader's own, and each term began with none. So was the wait for a whole Loc-RIB.

**The fix.** Both go through the log second by second, and a new leader carries on from there. It always has a second left in which to hear the nodes.

**The test.** `lost_sessions_are_given_up_although_leaders_keep_changing`, its twin for the Loc-RIB, and the case `new_leader_restarts_the_ten_seconds`.

**The cost.** Ten entries for each wait. An election still adds its own time, and up to a second.

**What is left.** A copy that hangs is still begun again only by a leader that lasts two minutes.

**Wrong guesses.** To go by when the new leader last heard those nodes. It may be the only one that did not.
