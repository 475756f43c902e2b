# Bug 1259: a change of ROAs delayed new IGP costs

**Who found it.** A tester of real routers and connectors.

**How it showed.** With nodes 100 ms apart and a million ROAs, a dead PE stayed in use for 10 s, against 0.8 s.

**The cause.** ROAs and costs shared one transaction at a time, and each of its entries takes a round trip.

**The fix.** They share no page, so each now has transactions of its own, which may overlap in the log.

**The test.** `bug_1259_costs_count_in_the_middle_of_a_transaction_of_roas`, and `new_roas_keep_a_dead_pe_in_use.py`.

**The cost.** An entry of facts has one more byte. Decisions can wait behind two such entries, in place of one.
