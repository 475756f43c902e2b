# Bug 1470: the wait for ROAs holds other changes back

**Who found it.** A developer, as the cost of the fix of [bug 1251](bug-1251-late-cache-replaces-kept-routes.md).

**How it showed.** After a cold start without an RPKI cache, a client with graceful restart got no change for `startup_wait`, 60 s by default, not even in VPN families.

**The cause.** One stage of the restart held all families back.

**The fix.** In part: after 15 s only IPv4 and IPv6 unicast wait.

**What is left.** Unicast routes that no validation concerns wait too, as they would replace better validated ones that the client has kept. To send only the other prefixes, each shard would have to hold back the prefixes that have a waiting path, for such clients alone.
End-of-RIB waits in all families, as the nodes vote once for all of them. So the client keeps a VPN route that was withdrawn in the outage. A `startup_wait` of 25 s keeps both within P3.

**The attempt.** [A patch](../../experiments/end-of-rib-without-roas.patch) adds a vote that all tables are whole but for the ROAs, which lets the other families' End-of-RIB go. With it `HOW=withdrawn` passes, and `HOW=unicast` still fails (one run each).
It was not kept, as it is a new vote that no fault test has seen, and it does nothing for restarting peers that send their tables only after our End-of-RIB.
A shorter default would release routes by old ROAs, or by none, when a cache takes 30 s, as in `end_of_rib_comes_before_the_roas` and [bug 1330](bug-1330-saved-roas-let-an-invalid-route-out.md).

**The test.** The case `roas_hold_other_changes_back`. With `HOW=unicast` and `HOW=withdrawn` it is expected to fail.

**The cost.** A new stage in the map.
