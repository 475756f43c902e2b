# Bug 1528: labelled routes left `master4`

**Who found it.** A tester of the fixes to rollbacks, disks and `import`.

**How it showed.** BIRD sends a labelled peer the unicast routes of that table too, and Stratus does not.

**The cause.** The reader looked for two tables of one family, but not for one table of two.

**The fix.** The peer is listed.

**The test.** The case `imported_labelled_routes_leave_master4.py`.

**The cost.** One more listed line.
