# Bug 946: the advised stop ended graceful restart

**Who found it.** A tester.

**How it showed.** BIRD dropped all routes at `cluster stop`.

**The cause.** The manual advised a command that sends Hard Resets.

**The fix.** It now advises to kill the nodes, which the script's control shows to work.

**The test.** The case `advised_stop_ends_graceful_restart`.

**The cost.** None.
