# Bug 3100: an older file undid another author's `peer enable`

**Mended.** A tester of daily operations found it.

**How it showed.** Alice saved `config show` while one PE was shut down. Bob enabled it, and shut a second down. Her `diff` and `apply` exited with 0, and both PEs were down. Drains did the same.

**The cause.** The guard knew a list of disabled peers only as one value. With Bob's second peer merged in, her list was a third value, which counts as her own choice.

**The fix.** Each entry of an array leaves a mark, and [a command records the entries that it names](../../one-model-of-orders.md).

**The tests.** `orders::search` and `bug_3100_so_does_each_entry_of_a_short_array` in `control`, and the case `older_file_undoes_a_peer_enable`.

**The cost.** A file that drops an entry which another author has just added to any array, such as `families`, needs `--if-revision`. Changes made under 0.3.0 have only their old marks.
