# Bug 1470: the wait for ROAs holds other changes back

**Who found it.** A developer, as the cost of the fix of [bug 1251](bug-1251-late-cache-replaces-kept-routes.md).

**How it showed.** After a cold start without an RPKI cache, a client with graceful restart got no change for `startup_wait`, 60 s by default, not even in VPN families.

**The cause.** One stage of the restart held all families back.

**The fix.** In part: after 15 s only IPv4 and IPv6 unicast wait.

**What is left.** Unicast routes that no validation concerns wait too, as they would replace better validated ones that the client has kept. To send only the other prefixes, each shard would have to hold back the prefixes that have a waiting path, for such clients alone.
End-of-RIB waits in all families, as the nodes vote once for all of them. So the client keeps a VPN route that was withdrawn in the outage. A vote for each family was not built. A `startup_wait` of 25 s keeps both within P3.

**The test.** The case `roas_hold_other_changes_back`. With `HOW=unicast` and `HOW=withdrawn` it is expected to fail.

**The cost.** A new stage in the map.
