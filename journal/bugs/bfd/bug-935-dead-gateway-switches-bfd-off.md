# Bug 935: a dead gateway switched BFD off

**Who found it.** A tester of graceful restart and BFD.

**How it showed.** Dead peers on the segment stayed for over 35 s.

**The cause.** Every test needed probes through the router.

**The fix.** Once a peer has been silent for as long as it would wait for us, a test without the router suffices. `show peer` and a metric say when detection is suspended. To use that test at once for `on_link` peers was wrong (bug 1150).

**The test.** The case `dead_gateway_switches_bfd_off`.

**The cost.** Detection takes 5 s then, and an outage of the gateway that long now ends BFD sessions from our side too.
