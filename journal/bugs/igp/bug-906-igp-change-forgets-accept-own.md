# Bug 906: a change of IGP cost took the ACCEPT_OWN preference from a VPN path

**Who found it.** A tester of the address families.

**How it showed.** A metric went from 20 to 21 and back. Clients moved to another path and stayed there (`igp_change_forgets_accept_own.py`).

**The cause.** A path's merit was built by a constructor and two further calls. Repricing built it a second time, and left one of those out.

**The fix.** One constructor takes everything. Repricing calls `Merit::at_cost`, as the constructor does, and that touches only the AIGP step.

**The test.** The seeded search `select/tests/mixed.rs` mixes ACCEPT_OWN, AIGP, long-lived stale routes, ROAs, learned costs and memberships. It compares each history with a model and with fresh shards.

**The cost.** None.
