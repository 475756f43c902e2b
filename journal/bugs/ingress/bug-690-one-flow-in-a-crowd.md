# Bug 690: among thousands of peers, a port that drops a few flows gets no failover

It is a cost of [the work on many sessions](../../many-sessions.md), whose author found it. Beyond 5,000 peers, only the silence of several at one owner moves an ingress address.

**The attempt** is the rule that was there before: a failover for every silent peer. Five deaths a second then moved ingress addresses 32 times in one run, and each move prompts every session.

**Why no rule can help.** A dead peer and a dropped flow send us the same, until the ingress has moved. A limit on futile failovers would be used up by the deaths, which in such a crowd never cease, and the real fault would get none.
The two tests in `steering/silent_peers.rs` begin with the same input, one silent peer among 20,000, and demand opposite answers. `one_flow_that_a_nodes_port_drops_…` is the one that is expected to fail.

**A second reader** has since found that what is left [is a limit](../../checked-limits.md).
