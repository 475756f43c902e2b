# Bug 1259: a change of ROAs delays new IGP costs

**Who found it.** A tester of real routers and connectors.

**How it showed.** With nodes 100 ms apart and a million ROAs, a dead PE stayed in use for 10 s, against 0.8 s.

**The cause.** ROAs and costs share one transaction at a time, and each of its entries takes a round trip.

**The fix.** Not tried.

**The test.** `new_roas_keep_a_dead_pe_in_use.py`, which is expected to fail.
