# Bug 3132: one dead client made every drain time out

**Mended.**

**Who found it.** A tester who followed up leads from reading the code.

**How it showed.** A client with a long-lived stale time of four hours died. Every drain of another PE then failed after its timeout.

**The cause.** A restarting session was awaited for as long as it existed.

**The fix.** Once its Restart Time is over, the client is named among `ended`, as one without a long-lived stale time would be, and no longer awaited.

**The test.** `bug_3132_a_client_is_named_and_not_awaited_once_its_restart_time_is_over`, and the case `dead_client_blocks_every_drain.py`.
