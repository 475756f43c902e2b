# Bug 307: a peer that went down in a failover kept its routes for two and a half Restart Times

**Who found it.** A tester of graceful restart.

**How it showed.** A peer's FIN was lost with the door, and a reset followed. Its routes went after 25 s, with a Restart Time of 10 s (`restart_time_runs_slow`).

**The cause.** The timers stand still while TCP waits for missing bytes. That went on after the connection was gone.

**The fix.** Without a connection, only a missing gateway and the second after an outage slow the timer. Missing bytes, a flood and the search for a silent peer do not.

**The test.** `bytes_that_a_lost_connection_still_lacks_do_not_slow_the_restart_time`.

**The cost.** None.
