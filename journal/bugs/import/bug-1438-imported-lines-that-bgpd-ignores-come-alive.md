# Bug 1438: lines that bgpd ignores came alive

**Who found it.** A tester of clients and migration.

**How it showed.** Stratus obeyed `prefix-len`, `match metric 0`, a bare `continue`, a backward `goto` and a `ge` below the length.

**The cause.** The reader accepted more than bgpd does.

**The fix.** Each is listed.

**The test.** `what_frr_reads_in_another_way_is_listed`, and the case `imported_lines_that_bgpd_ignores_come_alive.py`.

**The cost.** Such a file has one more line to deal with.
