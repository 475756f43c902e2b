# Bug 3041: End-of-RIB takes moving MACs away from a restarting client

**Mended.** A tester who checked clients' records against the promises found it.

**How it showed.** A client that restarted gracefully got End-of-RIB with no route at all for up to 1,162 of 30,000 MACs, each of which always had one. So it dropped them, for up to 3.9 s (P3, P4).

**The cause.** Each page of a first table is sent as of its own moment. A MAC that moves from an unsent page into a sent one is in neither. End-of-RIB withdraws all that was not sent again, but did not wait as other withdrawals do.

**The fix.** When the last page has been sent, and the client may lack a replacement, that index is journalled (`FirstTable::Sent`). End-of-RIB waits until the client has all routes of one index from there on: every range has reached it, and so has the target of any round that began from an earlier view.

**The tests.** `end_of_rib_leaves_a_restarting_client_a_route_to_every_host`, and `end_of_rib_takes_moving_macs_away.py`.

**The cost.** While routes move, End-of-RIB comes up to one round of the client's backlog later. It no longer waits for deferred withdrawals, which only EoRR must.

**Wrong guesses,** on paper. That it is enough for every range to reach that index: one that defers from before it goes straight to its target, and so skips a MAC that has left by then. That the marker can wait for a moment between two rounds: under churn the next begins in the same pull.
