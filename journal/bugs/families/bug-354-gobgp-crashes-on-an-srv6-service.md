# Bug 354: one well-formed Prefix-SID crashes GoBGP

**Who found it.** A tester of the clients.

**How it showed.** An iBGP client sent an SRv6 service with a sub-TLV of an unknown type. GoBGP 3.10 panicked, as a client and as an eBGP peer.

**The cause.** The crash is GoBGP's. But attributes 23 and 40 were stopped only on the way in from eBGP, although RFC 9012 section 11 wants them stopped on the way out too.

**The fix.** They are not sent to eBGP peers, unless the group's `attributes.allow` lists them.

**The test** is `tunnels_and_segment_ids_leave_the_as_only_if_the_group_allows_them`. The case `gobgp_crashes_on_an_srv6_service` is still expected to fail, for its iBGP client.

**The cost.** A group that relied on sending them to eBGP peers must now allow them.

**What is left.** GoBGP clients still crash. A reflector must pass unknown sub-TLVs on (RFC 9252 section 2), so only `attributes.discard` helps, as the documents now say.
We looked again for a small correction. To strip the attribute or its unknown parts by default would break SRv6 for every other client, and no OPEN says which program a peer runs.

A further look found no other attempt. The attribute is valid and end to end, so any default that spares GoBGP takes something from a conforming client. The case tests the remedy with `REMEDY=1`.

**One key.** [`software = "gobgp-3.10"`](../../peer-software.md) withholds just the routes that GoBGP crashes on, so other clients keep the attribute (`software_spares_real_routers.py`).
