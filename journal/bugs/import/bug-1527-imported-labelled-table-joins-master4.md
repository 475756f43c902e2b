# Bug 1527: a labelled table joined `master4`

**Who found it.** A tester of the fixes to rollbacks, disks and `import`.

**How it showed.** Two tables of labelled routes were merged, and no line was listed.

**The cause.** The fix of bug 1372 never noted `master4` as that family's table.

**The fix.** It counts like any other, also as the default.

**The test.** The case `imported_labelled_table_joins_master4.py`.

**The cost.** None.
