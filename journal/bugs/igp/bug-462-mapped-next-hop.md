# Bug 462: a mapped next hop missed the costs and terms of its IPv4 address

**How it showed.** After FRR's issue 15610. Over an IPv4 session, routers give IPv6 routes the next hop `::ffff:a.b.c.d`, as 6PE does too. All such exits cost the same, so clients got the far one, and a term that rejected `a.b.c.d` let them pass (`mapped_next_hop_has_no_cost`).

**The cause.** Costs and terms compared addresses by family.

**The fix.** Wherever a next hop is looked up, both it and the configured range are first unmapped: in costs, in `match.next_hop`, in the check for our own address and in the check for an address that no router can forward to. The bytes that are reflected stay as they came.
To unmap when decoding would be one place instead of four, but an IPv6 route must go out with 16 bytes again.

**The test.** `config/tests/next_hops.rs`, and `our_own_address_is_no_next_hop_in_its_mapped_form_either`.

**The cost.** The two spellings can no longer have different costs. A saved configuration that gives them some starts, with that of the IPv4 address.
