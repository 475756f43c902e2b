# Bug 1346: idle closes passed for an outage

**Who found it.** A tester of the fixes. Release 0.2.0 does not have it.

**How it showed.** Two idle peers with BFD reset their connections a second apart. One deferred its table, and the other's End-of-RIB waited for `deferral_time`.

**The cause.** A close counts as silence if nothing shows that the peer has heard us (bug 928), and a source with a session had the long limit.

**The fix.** A source is awaited for 24 s after its table has last grown. At first those counted from the client's return, so that a pause of 5 s late in a table ended the wait.

**The test.** The case `idle_closes_pass_for_an_outage`, and `a_source_that_pauses_late_in_its_table_is_awaited_as_long_as_one_that_pauses_early`.

**The cost.** Such closes still delay End-of-RIB by up to 24 s, which is within P3.
