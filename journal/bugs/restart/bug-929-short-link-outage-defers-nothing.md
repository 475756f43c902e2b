# Bug 929: a short outage of the links deferred nothing

**Who found it.** A tester of graceful restart and BFD.

**How it showed.** After 3.4 s without a gateway, End-of-RIB came with no route.

**The cause.** The cut had to last 3 s from when it was noticed.

**The fix.** That of bug 928. Restart State is still not set for so short an outage.

**The test.** `a_returning_client_waits_for_a_source_only_if_both_were_silent_together`, and the case `short_link_outage_defers_nothing`.

**The cost.** As for bug 928.
