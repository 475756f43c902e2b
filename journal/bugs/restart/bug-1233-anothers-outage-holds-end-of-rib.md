# Bug 1233: another's outage held End-of-RIB back

**Who found it.** A tester of the core. Release 0.2.0 does not have it.

**How it showed.** A client whose sources were all back waited for the dead source of an earlier outage.

**The cause.** All outages share one partial restart, which ended only when none of them waited.

**The fix.** The fix of bug 1153 bounds the wait for a dead source. For one that is back and slow, the restart now also ends once any outage is over and its peers have waited 20 s. The others go on in the next.
It does not end at once, as each end gives every waiting peer with Restart State its End-of-RIB.

**The test.** `the_source_of_another_outage_holds_no_client_beyond_p3`, and the case `anothers_outage_holds_end_of_rib`.

**The cost.** Another outage can still delay End-of-RIB by 20 s.
