# Bug 1056: an imported map that tags and then denies let routes out

**Who found it.** A tester of migration.

**How it showed.** Clients got prefixes that FRR holds back.

**The cause.** FRR sends no change of a reflected route, but later entries see it. `import` left the change out altogether.

**The fix.** Such a map is listed, and the file is refused until the operator has dealt with it.

**The tests.** `what_frr_does_around_an_outbound_map_is_listed_if_the_map_can_tell`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_tag_then_deny_lets_routes_out.py`.

**The cost.** None.
