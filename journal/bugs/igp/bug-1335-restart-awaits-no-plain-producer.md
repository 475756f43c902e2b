# Bug 1335: without graceful restart, no producer was awaited

**Who found it.** A tester of the fixes in the IGP, RPKI and previews.

**How it showed.** As [bug 1250](bug-1250-late-producer-withdraws-routes.md).

**The cause.** Its first fix relied on the deferral of graceful restart.

**The fix.** It now has a list of its own.

**The test.** `restart_awaits_no_plain_producer.py`.

**The cost.** That of bug 1250.
