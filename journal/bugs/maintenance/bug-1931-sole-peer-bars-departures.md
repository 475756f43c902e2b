# Bug 1931: the death of the only IPv6 peer recalled drained nodes, and barred departures

**Who found it.** The author of [the peer check](../../peer-check.md) named it, and a tester ran it, before its release.

**How it showed.** One node of five was drained, and 200 IPv4 peers answered. The drained node worked again, another drain took 97 s, and a node still ran 85 s after SIGTERM.

**The cause.** "No peer of this IP version answers" was taken as evidence of a filter, also if there was only one.

**The fix.** That doubt needs two silent peers of the version. A filter that hits a sole peer now recalls no drained node, just as one that hits some peers of many. A new drain still checks every peer.

**The test.** The case `dying_peers_bar_a_departure.py`, with `six`.
