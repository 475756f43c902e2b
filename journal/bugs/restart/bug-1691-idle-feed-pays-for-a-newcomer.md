# Bug 1691: past seven eighths, an idle feed pays for a newcomer's few routes

Open. It is what [bug 1584](bug-1584-restart-closes-an-idle-feed.md) has left.

**Who found it.** A tester of that fix.

**How it showed.** Route memory was 85% full, and a feed's graceful restart took it to 88%. A new peer then added 0.6%. The feed that had loaded last, and had long been idle, got a Cease.

**The cause.** Whether anybody has grown lately is asked of all peers together. The bill then goes to whoever has added most since three quarters, however long ago.

**The fix.** Not tried. [Bug 1589](bug-1589-graceful-restart-counts-as-growth.md) removes what the restart added, so those runs now pass. But the rule stays: from 87%, a newcomer with under 2% still gets the idle feed closed. To bill each peer's recent growth would spare floods that take turns, and close a small newcomer in their place.

**The test.** `GOALS=45,62,72,78,87 NEWCOMER=3 graceful_restart_closes_an_idle_feed.py` is expected to fail.
