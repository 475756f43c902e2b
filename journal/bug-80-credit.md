# Bug 80: pacing's collapse, and credit that is earned for nothing

**The collapse** under overload and between sites is [bug 11](bug-11-pacing-collapses.md), and has the same fix and test. Between sites a lull measures
what the links do not explain. We did not run that case in the lab.

## Open: credit that is earned with cheap input

**How it shows.** A peer earns credit with input that costs little, and then sends costly routes. In pacing's model, routes that become twenty times as
costly queue once for 913 ms, and not for 50. `credit_earned_with_cheap_input_cannot_be_spent_on_costly_routes` in `node/pacing.rs` is expected to fail.

**Cause.** Credit is in bytes, and what bytes cost is known only once they have been acknowledged, parsed and decided. The queue is then bounded by the
session's window, of 512 KiB for a near peer, and not by time.

**What was weighed.** Nothing was built. To let only input that changes a route earn credit does not help, as cheap changes earn it as well. A cap low
enough for the costliest routes is the least credit, which is bug 11. We have not shown that this queue can pass P3's 30 s.
