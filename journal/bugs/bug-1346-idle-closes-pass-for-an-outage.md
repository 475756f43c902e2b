# Bug 1346: idle closes passed for an outage

**Who found it.** A tester of the fixes. Release 0.2.0 does not have it.

**How it showed.** Two idle peers with BFD reset their connections a second apart. One deferred its table, and the other's End-of-RIB waited for `deferral_time`.

**The cause.** A close counts as silence if nothing shows that the peer has heard us (bug 928), and a source with a session had the long limit.

**The fix.** Only a source whose table is still growing has the long limit.

**The test.** The case `idle_closes_pass_for_an_outage`.

**The cost.** Such closes still delay End-of-RIB by up to 24 s. A source that pauses its table for 5 s after that time is no longer awaited.
