# Bug 1448: imported lists lacked the old routers' faults

**Who found it.** A tester of clients and migration.

**How it showed.** BIRD misses members of overlapping sets. FRR miscounts repeated groups, misses route targets that were just added, and expands `_` in brackets.

**The cause.** Stratus does what the text says.

**The fix.** Each form is listed.

**The test.** `what_frr_reads_in_another_way_is_listed`, `what_bird_or_junos_reads_in_another_way_is_listed`, and the case `imported_lists_lack_the_routers_faults.py`.

**The cost.** Some harmless lists are listed too.
