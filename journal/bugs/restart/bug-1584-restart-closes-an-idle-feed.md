# Bug 1584: one feed's graceful restart closed another, which was idle

**Who found it.** A tester of the clients and connectors.

**How it showed.** With route memory 82% full, a feed restarted and sent the same table. The feed that had loaded last, 40 s before, got a Cease because its routes "went on growing".

**The cause.** For a third of a second the node was past seven eighths. Input that waited took up to 3.3% of the share, and the returning feed's routes 3% more than before, which is within the eighth that it may churn.
Neither counts as anybody's growth. So the bill went to whoever had added most since three quarters, however long ago.

**The fix.** While a sixteenth is free, nobody pays for that excess unless the peers whose growth counts have together added 256 KiB since the node was fullest below seven eighths. A flood that crosses that line has.

**The tests.** `a_feed_that_has_loaded_does_not_pay_for_the_input_and_churn_of_another`, and the case `graceful_restart_closes_an_idle_feed`.

The 3% more were the second entries of [bug 1589](bug-1589-graceful-restart-counts-as-growth.md), whose fix alone also lets the case pass.

**The cost.** A flood may add 256 KiB more before it is stopped.

**What is left.** That feed still pays if the node passes fifteen sixteenths, or if any peer grows while it is past seven eighths ([bug 1691](bug-1691-idle-feed-pays-for-a-newcomer.md)).

**A wrong guess.** That stale routes and their copies are both held until End-of-RIB. The memory came back before any was sent.
