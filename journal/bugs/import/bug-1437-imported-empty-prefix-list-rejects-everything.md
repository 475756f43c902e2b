# Bug 1437: an empty prefix list rejected every route

**Who found it.** A tester of clients and migration.

**How it showed.** A neighbour's list with only a description permits all on FRR.

**The cause.** It was taken for one that is not defined.

**The fix.** It is listed, as its meaning depends on where it is used.

**The test.** `what_frr_reads_in_another_way_is_listed`, and the case `imported_empty_prefix_list_rejects_everything.py`.

**The cost.** Such a file has one more line to deal with.
