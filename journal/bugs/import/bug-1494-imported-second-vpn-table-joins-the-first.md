# Bug 1494: BIRD's second VPN table joined the first

**Who found it.** A tester of clients and migration.

**How it showed.** Each side's VPN routes reached the other, and no line was listed.

**The cause.** The fix of bug 1372 compared only tables that channels name.

**The fix.** A channel that names none counts as using the first of its type.

**The test.** `what_bird_or_junos_reads_in_another_way_is_listed`, and the case `imported_second_vpn_table_joins_the_first.py`.

**The cost.** None.
