# Bug 1212: two closes passed for an outage

**Who found it.** A tester of this round's fixes. Release 0.2.0 does not have it.

**How it showed.** A source with BFD closed for good, and 3 s later a client reset its own connection. On its return its End-of-RIB waited for that source, so it kept a withdrawn route.

**The cause.** To catch bug 928 in one direction, any close by a peer with BFD counted as 4.5 s of silence, and so did a Cease without a subcode.

**The fix.** That guess is undone ([the patch](../../../experiments/close-as-silence.patch)). A peer that is still heard counts only if it sends Hold Timer Expired or "BFD is down", or has acknowledged nothing for its detection time ([bug 928](bug-928-outage-beyond-the-gateway-ends-kept-routes.md)).

**The test.** `a_close_before_bfd_can_expire_counts_as_silence_only_if_the_router_names_that_cause`, and the case `two_closes_pass_for_an_outage`.

**The cost.** None.
