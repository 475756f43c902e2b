# Bug 1491: `compare` is blind to an EVPN gateway

**Who found it.** A tester of clients and migration.

**How it showed.** It said that two routes agree whose gateways differ.

**The cause.** Of what an NLRI has beside its key, only labels are compared.

**The fix.** The report names the rest as not compared. A second reader found that no fix, as the command still passes: the API's routes lack those fields.

**The test.** The case `compare_is_blind_to_an_evpn_gateway.py`, which is expected to fail.

**The cost.** None. Those fields are still not compared.
