# Bug 923: a PE on IPv6 was sent memberships with an IPv4 next hop

**Who found it.** A tester of the address families.

**How it showed.** In the bytes only (`membership_over_ipv6_has_an_ipv4_next_hop.py`). RFC 4684 asks for the session's local address.

**The cause.** The update group took the lowest service address, whatever the session.

**The fix.** In this family, the session's IP version is part of its update group.

**The test.** `bug_923_our_memberships_have_the_sessions_own_address_as_next_hop`.

**The cost.** A session that 0.2.0 hands over keeps the old next hop until it reconnects.
