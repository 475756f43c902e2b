# Bug 308: a Cease behind a backlog was dropped at a reset

**Who found it.** A tester of graceful restart.

**How it showed.** A peer sent a table and a Cease, and reset the connection. Its routes stayed as if it were restarting (`cease_behind_a_backlog_is_dropped`).

**The cause.** Input beyond the session's credit is not recorded, and is dropped when the connection goes. The Cease was in it.

**The fix.** The detector that follows the headers of all input as it arrives now also sees a NOTIFICATION, and that is recorded at once. A session that has this record does not restart, whether a reset or a new connection ends it.

**The test.** `a_notification_behind_a_backlog_ends_the_routes_although_a_reset_follows`.

**The cost.** A new record (version 7 of the protocol). Every message's header is read once more.
