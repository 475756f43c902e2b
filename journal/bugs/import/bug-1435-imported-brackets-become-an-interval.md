# Bug 1435: `import` made an interval of a class of characters

**Who found it.** A tester of clients and migration.

**How it showed.** `_[64512-65534]_` is one digit to FRR, and was an interval after the import.

**The cause.** The fix of bug 1060 had a second, incomplete idea of what an interval is.

**The fix.** It asks the policy's own reader, and lists the line.

**The test.** `what_frr_reads_in_another_way_is_listed`, and the case `imported_brackets_become_an_interval.py`.

**The cost.** Such a file has one more line to deal with.
