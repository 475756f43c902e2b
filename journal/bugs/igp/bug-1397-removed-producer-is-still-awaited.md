# Bug 1397: a removed producer was still awaited

**Who found it.** A second tester of the fixes in the IGP and RPKI.

**How it showed.** After a loss of power, one of two equal producers stayed dead, and tracking was off.

**The cause.** The wait of bug 1250 ignored the configuration, and missed the producer among the routers.

**The fix.** It allows for both.

**The test.** `removed_producer_is_still_awaited.py`.

**The cost.** None.
