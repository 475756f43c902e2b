# Bug 1470: the wait for ROAs holds other changes back

**Who found it.** A developer, as the cost of the fix of [bug 1251](bug-1251-late-cache-replaces-kept-routes.md).

**How it showed.** After a cold start without an RPKI cache, a client with graceful restart got no change for `startup_wait`, then 60 s by default, not even in VPN families.

**The cause.** One stage of the restart held all families back.

**The fix.** After 15 s only IPv4 and IPv6 unicast wait, and the default `startup_wait` is 20 s, which keeps the rest within P3.

**What still waits.** Unicast routes that no validation concerns wait too, as they would replace better validated ones that the client has kept. To send only the other prefixes, each shard would have to hold back the prefixes that have a waiting path, for such clients alone.
End-of-RIB waits in all families, as the nodes vote once for all of them. So the client keeps a VPN route that was withdrawn in the outage.

**The attempt.** [A patch](../../../experiments/end-of-rib-without-roas.patch) adds a vote that all tables are whole but for the ROAs, which lets the other families' End-of-RIB go. With it `HOW=withdrawn` passes, and `HOW=unicast` still fails (one run each).
It was not kept, as it is a new vote that no fault test has seen, and it does nothing for restarting peers that send their tables only after our End-of-RIB.

**The test.** The case `roas_hold_other_changes_back`, also with `HOW=unicast` and `HOW=withdrawn`.

**The cost.** A new stage in the map. If a cache takes over 20 s, routes go by the saved ROAs until it answers, or by none, as they did after 60 s. FRR waits for no cache at all.
