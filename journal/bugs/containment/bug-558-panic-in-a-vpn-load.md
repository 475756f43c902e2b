# Bug 558: one panic in a VPN load

Open, and never seen again.

**How it showed.** One run of `services-small` on an overloaded machine ended in a panic. Its message was lost, so it is not known whether it was a node's or the lab's.

**The cause.** Not known. [The journal of RT-constrain](../../rt-constrain.md#a-stall-and-a-panic) has over 30 starved runs without it.

**The test.** The case `starved_vpn_load_panics` runs that scenario on two cores, and fails on any panic. It did not show in its one run.
