# Bug 381: a restarting peer showed the last error of an earlier session

**Who found it.** A tester of the operator's tools.

**How it showed.** A peer with graceful restart had once sent a Cease. When its connection was reset, `show peer` gave that Cease, and no event said why it had gone.

**The cause.** The beginning of a restart had no reason, and left the last error alone.

**The fix.** It must be given a reason, which goes to the log, the event and the last error.

**The test.** `its_last_error_is_why_it_lost_its_connection`, and the case `restart_shows_old_last_error`.

**The cost.** None. If the session moves just then, the reason is only "the connection was lost".
