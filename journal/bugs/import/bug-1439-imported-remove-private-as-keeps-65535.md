# Bug 1439: `remove-private-AS` kept AS 65535

**Who found it.** A tester of clients and migration.

**How it showed.** FRR removes that AS, and Stratus does not.

**The cause.** FRR's range is one longer than that of RFC 6996.

**The fix.** The statement is translated and listed. Paths still differ if they have that reserved AS.

**The test.** `what_frr_reads_in_another_way_is_listed`, and the case `imported_remove_private_as_keeps_65535.py`.

**The cost.** One more listed line, which does not bar the file.
