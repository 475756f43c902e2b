# Bug 1047: an imported flowspec controller was rejected

**Who found it.** A tester of migration.

**How it showed.** Its rule reached no client.

**The cause.** No reader set `accept_flowspec`.

**The fix.** It is set for an eBGP peer unless the old router validates rules, in which case the peer is listed.

**The tests.** `flowspec_from_ebgp_is_accepted_unless_the_old_router_validates_it`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_flowspec_peer_is_rejected.py`.

**The cost.** None.
