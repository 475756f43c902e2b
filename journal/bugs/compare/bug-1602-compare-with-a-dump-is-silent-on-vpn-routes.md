# Bug 1602: `compare --mrt` was silent on VPN routes

**Who found it.** A tester of the operator's tools.

**How it showed.** A PE had no session with Stratus, and the command passed, and named nothing as not compared.

**The cause.** It read our side from `/v1/mrt`, which has only unicast, and skipped the dump's other records.

**The fix.** It also lists our routes of all other families, and notices the dump's. Either makes it name those and fail, as the manual says.

**The test.** The case `compare_with_a_dump_is_silent_on_vpn_routes.py`, and `an_empty_dump_replaces_the_last_of_its_name_and_other_families_are_noticed`.

**The cost.** On a reflector with such routes, only `--with` can pass. A family that neither the dump nor Stratus has a route of still cannot be noticed.
