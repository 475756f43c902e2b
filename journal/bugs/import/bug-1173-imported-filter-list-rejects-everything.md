# Bug 1173: an imported `filter-list` rejected everything, and the file was not barred

**Who found it.** A tester of the fixes to previews, `import` and `compare`.

**How it showed.** Clients got none of an upstream's routes.

**The cause.** Since the fix of bug 1060 such a list cannot be read, and that was listed without marking the policy.

**The fix.** It gets its `not_imported` line.

**The tests.** `a_file_whose_filter_lacks_a_part_is_refused_until_that_is_dealt_with` fails without the fix. The case is `imported_filter_list_rejects_everything.py`.

**The cost.** None.
