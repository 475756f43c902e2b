# Bug 1491: `compare` was blind to an EVPN gateway

**Who found it.** A tester of clients and migration.

**How it showed.** It said that two routes agree whose gateways differ.

**The cause.** Of what an NLRI has beside its key, only labels are compared.

**The fix.** The report names the rest as not compared.

**The test.** The case `compare_is_blind_to_an_evpn_gateway.py`.

**The cost.** None. Those fields are still not compared.
