# Bug 200: a rack that had lost one IP version was never tried in the other

**How it showed.** By reading, and then in the simulator. Under `routed`, a rack lost IPv6 and went on announcing IPv4. Its port then dropped one IPv4 peer's flow too, and that session ended. It takes two faults in one rack.

**Cause.** The map has such a rack as withdrawn, so no silence could [accuse](bug-93-routed-port-deaf-to-peers.md) it, and its nodes ignored accusations.

**Fix.** The owner tells those nodes of the peer's rack that have a proven fault. Each then withdraws the peer's IP version too, until it has its role back. Better nodes announce meanwhile, or it would not have lost that role.
The messages are the same as before, and an older node ignores them.

**Test.** `a_rack_that_has_lost_ipv6_is_tried_for_a_peer_over_ipv4` lost a session before.

**Cost.** A peer that dies silently, or pretends to, can have a rack that is already faulty withdraw its other IP version: once, until the repair. That is beside the two racks that it can have tried.
The peer must have come in by that rack last. The fix has had no second reader.
