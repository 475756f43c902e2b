# Bug 948: the manual promised too much of an early BoRR

**Who found it.** A tester.

**How it showed.** In a graceful restart it is ignored.

**The cause.** The code follows RFC 7313, and the manual lacked the exception.

**The fix.** The manual names it.

**The test.** The case `early_refresh_keeps_omitted_routes`.

**The cost.** None.
