# Bug 233: policy could set a next hop that resets every FRR client

**Who found it.** A tester of policy and the clients.

**How it showed.** A term set the next hop 0.0.0.0 on routes with the blackhole community, and `apply` named no session. When such a route came, FRR ended its session 8 times in 15 s.

**The cause.** The codec's rule for a next hop, `is_host`, was applied only to what peers send.

**The fix.** The same function now judges the two other sources of a next hop: a term's `next_hop`, and the service addresses, which `next_hop = "self"` sends. A new configuration with a bad one is refused.
A saved one must still start, so its term is read as if it set no next hop. A saved service address stays as it is, since peers connect to it.

**The test** is `a_next_hop_that_resets_routers_is_refused_and_never_set_by_a_saved_text`, and the case `policy_sets_bad_next_hop`.

**The cost.** Such a file must be mended before its next `apply`. Until then, the routes that the term matches keep their own next hop.
