# Bug 1052: a next hop for VPN routes was imported, and ignored

**Who found it.** A tester of migration.

**How it showed.** Clients got another next hop than from FRR.

**The cause.** Policy sets the next hop only in unicast.

**The fix.** `Draft::set_chain` lists it in any other family, for all three routers.

**The tests.** `a_statement_is_listed_for_a_family_in_which_it_means_something_else`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_next_hop_skips_vpn_routes.py`.

**The cost.** None.
