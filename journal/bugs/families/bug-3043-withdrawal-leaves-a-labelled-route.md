# Bug 3043: two rare forms of withdrawal leave a labelled route for good

**Mended with `"stack"`, and open without it.** A tester of VPNs found it.

**How it showed.** With `ambiguous_labels = "stack"`, a route stayed if its stack began with label 524288 and the withdrawal repeated the stack. So did a route with one label, whose withdrawal gave that without the bottom-of-stack bit.

**The cause.** A withdrawal that reads both ways also withdraws its second reading, if the peer's route there has exactly those labels. But 524288 is 0x800000 on the wire, which ended all second readings. And where the first reading was a stack, there was no second.

**The fix.** With that setting both have a second reading, on the same condition (`read_otherwise`).

**The tests.** `bug_3043_a_withdrawal_that_repeats_the_labels_finds_its_route_however_it_is_read`, and `withdrawal_leaves_a_labelled_route.py`.

**The cost.** An ordinary withdrawal of a labelled route is parsed twice. With `"stack"`, one of labelled unicast may cost a second lookup.

**What is left.** Where the first reading is a stack, a withdrawal with one label that is neither the route's nor 0x800000 nor zero still names the other prefix. Without `"stack"`, a first label of 0x800000 means what RFC 8277 says, also if the peer repeats a stack. In a VPN that leaves a route whose stack begins with 524288, which is an expected failure.

**Wrong guess.** That a second reading is harmless wherever it fits. It gave ordinary VPNv6 withdrawals a second route under a nonsensical distinguisher, which a test of the codec saw. A valid distinguisher in the second reading proves no stack either, as the fuzzer showed.
