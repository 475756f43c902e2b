# Bug 2421: a receipt comes while a client keeps a stale blackhole

**How it showed.** The cluster restarted and a blackhole was removed. A client with graceful restart came back, and was said to have the change. It still kept the blackhole, as our End-of-RIB waited for an absent source.

**The cause.** The views of the new session were complete. They say nothing of what the peer has kept from the old one.

**The fix.** A session that may keep routes is awaited as restarting until its End-of-RIB is written, and then until that is acknowledged. So after a restart a receipt can take the whole `deferral_time`, also for a route that was only added.

**The test.** `receipt_after_a_restart.py`.
