# Bug 1495: a community of the wrong kind let routes in

**Who found it.** A tester of clients and migration.

**How it showed.** BIRD rejects a route at that error, and Stratus did what was meant.

**The cause.** The kind was taken from the value, and never held against the attribute.

**The fix.** The statement is listed.

**The test.** `what_bird_or_junos_reads_in_another_way_is_listed`, and the case `imported_type_error_lets_routes_in.py`.

**The cost.** Such a file has one more line to deal with.
