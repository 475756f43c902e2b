# Bug 1491: `compare` is blind to an EVPN gateway

**Who found it.** A tester of clients and migration.

**How it showed.** It said that two routes agree whose gateways differ.

**The cause.** Of what an NLRI has beside its key, only labels are compared.

**The fix.** A family's codec now prints the rest of its payload: the ESI, the gateway and the flags of EVPN, and the block size and TLVs of VPLS. `/v1/routes` gives that as `nlri_fields`, and `compare` holds it against the other reflector's.
A node of an earlier release does not give it, so those routes then differ, and the command fails. No other family has more than labels in its payload.

**The test.** `every_field_of_an_evpn_or_vpls_nlri_is_compared`, and the case `compare_is_blind_to_an_evpn_gateway.py`.

**The cost.** One more field in the JSON of those routes. No message between nodes has changed, so `explain` does not give it.

**Wrong guesses.** That it is enough to name those fields as not compared. A second reader found that no fix, as the command still passed.
