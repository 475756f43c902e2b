# Bug 1441: a path mask counted an AS_SET once

**Who found it.** A tester of clients and migration.

**How it showed.** `[= * 666 =]` matched `666 {8 9}` in BIRD only.

**The cause.** To BIRD a set can stand for several items or none. The fix of bug 1058 took it for one.

**The fix.** Every mask but `[= * N * =]` is translated and listed. Our expressions cannot let one set match several items.

**The test.** `what_bird_or_junos_reads_in_another_way_is_listed`, and the case `imported_path_mask_counts_a_set_once.py`.

**The cost.** One more listed line for each mask, which does not bar the file.
