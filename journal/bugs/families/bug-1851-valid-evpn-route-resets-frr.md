# Bug 1851: a valid EVPN route reset FRR again and again

Mended for groups that have `software = "frr-8.4"`. Open under default settings.

**Who found it.** A tester with real routers.

**How it showed.** One leaf announced assisted replication, ingress replication to an IPv6 address, or a segment from an IPv6 originator. Every FRR 8.4 client reset its session for as long as the route existed, and lost its unicast routes with it.
The manual said that the first two were treated as withdrawn, which is false in EVPN.

**The cause.** The faults are FRR's. Other clients need these routes, and no policy could see a tunnel's type.

**The fix.** [The key `software`](../../peer-software.md) withholds them, and `why` says so.

**The tests.** `valid_evpn_route_resets_frr.py`, `software_spares_real_routers.py` through each node's death and a hand-over, and `crates/config/tests/software.rs`.
