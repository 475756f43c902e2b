# Bug 1231: a short outage ended kept routes

**Who found it.** A tester of the core.

**How it showed.** A client with a hold time of 90 s gave its connection up in an outage of 15 s. It returned before its source, and got End-of-RIB with no route.

**The cause.** Only a silence of two thirds of the hold time counted.

**The fix.** A peer counts as cut off once it leaves bytes unacknowledged for a second, as those may be a withdrawal.

**The test.** `a_peer_that_leaves_bytes_unacknowledged_is_cut_off_whatever_its_hold_time`, and the case `short_outage_ends_kept_routes`.

**The cost.** A client that loses its session just after such a stall, and as a source dies, gets End-of-RIB up to 24 s late.
