# Bug 1515: a failover loses the deadline of BFD that was up

**Who found it.** A tester of the fix of [bug 1350](bug-1350-second-crash-forgets-that-bfd-was-up.md). It showed before that fix too.

**How it showed.** A router with the C bit died just after reconnecting, and its session's node crashed 4 s later. The routes were still there after 35 s.

**The cause.** That deadline was not in the session's journal, against I16.

**The fix.** The journal and the hand-over format hold the detection time, the C bit, and where the peer's stream stood. So a successor sees the same signs of life ([bug 1119](bug-1119-reconnection-forgets-that-bfd-was-up.md)).
It waits anew, and 2 s longer, as it ignores a new BFD session while the last owner may hold a lease.
A peer that reconnected between a takeover and the next tick lost the deadline too, and now gets it from the journal.

**The test.** `a_router_that_dies_as_it_returns_is_given_up_by_any_successor`, and `FAILOVER=1 second_crash_forgets_that_bfd_was_up.py`. With `FAILOVER=1`, `inherited_bfd_closes_a_returning_peer.py` checks that a live router stays.

**The cost.** A new record, so protocol 18. Release 0.2.0 drops the deadline in a hand-over.
