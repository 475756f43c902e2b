# Bug 1447: `0.0.0.0/0 ge 0` matched everything

**Who found it.** A tester of clients and migration.

**How it showed.** To FRR it is the default route alone.

**The cause.** FRR takes a bound of 0 for none.

**The fix.** The line is listed.

**The test.** `what_frr_reads_in_another_way_is_listed`, and the case `imported_ge_0_matches_everything.py`.

**The cost.** Such a file has one more line to deal with.
