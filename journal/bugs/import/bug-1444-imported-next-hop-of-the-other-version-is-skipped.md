# Bug 1444: a next hop of the other IP version was skipped

**Who found it.** A tester of clients and migration.

**How it showed.** BIRD passes no such route on, and Stratus reflected it with its own next hop.

**The cause.** `next_hop` spares routes of the other version.

**The fix.** The peer is listed, unless the term's family excludes such routes.

**The test.** `what_bird_or_junos_reads_in_another_way_is_listed`, and the case `imported_next_hop_of_the_other_version_is_skipped.py`.

**The cost.** One more listed line.
