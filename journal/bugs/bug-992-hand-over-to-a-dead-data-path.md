# Bug 992: sessions moved to machines whose ports dropped packets from the service address

**Who found it.** A tester of the manual's caveats.

**How it showed.** Every check passed, and then all sessions expired.

**The cause.** A shadow checked only its carrier and its gateway, and IP source guard passes ARP.

**The fix that was tried.** Before the pause, the new nodes send each other small packets from the service addresses, and a frame without IP. The hand-over waits, and is then
refused, if only the frame arrives.

**The test.** The case `hand_over_to_a_dead_data_path`.

**The cost.** About 0.1 s before the pause. What is left: this finds no filter on the router, and nothing under `routed` steering, for a single node or between
isolated ports. A probe through the router comes back to the old cluster, which would have to report it.

**Wrong guesses.** To hand the sessions back if no peer acknowledges. That takes a whole copy of the routes, which can outlast a hold time.

**Undone, so the bug is open.** It barred sound hand-overs (bugs 1202 and 1203). Both were mended in [the patch](../../experiments/shadow-probes.patch), but a
fabric that learns addresses from data packets might move the service address to a shadow, even in `upgrade check`. That was not tried.
