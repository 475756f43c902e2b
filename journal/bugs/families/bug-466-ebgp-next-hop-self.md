# Bug 466: by default eBGP peers get the service address as next hop

**How it showed.** In a trial as a new operator. An eBGP group with only `role` and `export` was sent every route with the service address as next hop. Stratus forwards nothing, so the peer's traffic was lost.

**The cause.** The default was a router's (RFC 4271 section 5.1.3), and a router forwards.

**The fix.** `next_hop` is `"keep"` for every role, as on a route server (RFC 7947 section 2.2.1). A warning was the other option, but it leaves the first configuration that anybody writes wrong.

**The test.** `an_ebgp_peer_gets_our_address_as_next_hop_only_if_its_group_asks`. The audit's roles check the default on real processes. Tests of `"self"` now ask for it.

**The cost.** A saved configuration changes its meaning in the upgrade. A peer that checks that an eBGP next hop is on its link must be set to multihop, or be given a next hop by export policy.
