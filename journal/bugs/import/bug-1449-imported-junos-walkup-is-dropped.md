# Bug 1449: Junos's `walkup` vanished

**Who found it.** A tester of clients and migration.

**How it showed.** Stratus rejected routes that Junos accepts, by its manual.

**The cause.** Every line of `policy-options` was filed as a definition.

**The fix.** `policy-options defaults` is listed, and bars the file.

**The test.** `what_bird_or_junos_reads_in_another_way_is_listed`, and the case `imported_junos_walkup_is_dropped.py`.

**The cost.** Such a file has one more line to deal with.
