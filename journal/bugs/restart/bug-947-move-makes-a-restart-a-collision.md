# Bug 947: a move made a restart a collision

**Who found it.** A tester.

**How it showed.** A restarted peer was refused just after a drain.

**The cause.** The connection's age began again at each move.

**The fix.** The replicated age is used.

**The test.** `a_connections_age_moves_with_it`, and the case `move_makes_a_restart_a_collision`.

**The cost.** None.
