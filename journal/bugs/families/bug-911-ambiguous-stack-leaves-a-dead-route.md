# Bug 911: a VPN route whose second label was under 48 could not be withdrawn

**Who found it.** A tester of the address families.

**How it showed.** ExaBGP changed a VPNv6 route to the labels 200 and 16, and withdrew it. Clients kept the old label (`ambiguous_label_stack_leaves_a_dead_route.py`).

**The cause.** Such an NLRI parses both with one label and with two (bug 461). Only the key of the first reading was withdrawn, which nobody had announced.

**The fix.** A codec may give a second reading of whatever is withdrawn or treated so (`read_otherwise`), and both are withdrawn.

**The test.** `bug_911_a_vpn_route_that_can_be_read_both_ways_withdraws_both`.

**The cost.** A peer that really had routes under both readings would lose both.
