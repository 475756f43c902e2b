# Bug 3131: a receipt skipped a helper that kept our routes

**Mended.**

**Who found it.** A tester who followed up leads from reading the code.

**How it showed.** BIRD with its default settings lost its connection and kept a blackhole. After `route remove`, the receipt said that every peer had the change.

**The cause.** A session outlives its connection only if we keep the peer's routes. That was taken for the peer keeping ours.

**The fix.** The event of a session's end says whether the peer had the capability. A receipt names such a peer among `ended` until the Restart Time and stale time that we offer are over.

**The test.** `bug_3131_a_helper_without_a_session_is_named_for_our_restart_time`, and the case `receipt_skips_a_restart_helper.py`.

**The limits.** The peer is named and not awaited, also after a Hard Reset. Events stay behind in a hand-over, and a node that dies can take its newest with it.
