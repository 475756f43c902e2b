# Bug 945: AdminDown without our discriminator closed the session

**Who found it.** A tester of graceful restart and BFD.

**How it showed.** Peers with small discriminators got the Cease.

**The cause.** The packet proves nothing, so it was ignored.

**The fix.** Silence that follows it is no failure.

**The test.** `silence_after_an_admin_down_that_proves_nothing_ends_no_session`, and the case `admin_down_without_discriminator`.

**The cost.** A forger can leave such a peer's death to the hold timer.
