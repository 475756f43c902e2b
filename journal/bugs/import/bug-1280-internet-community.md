# Bug 1280: an imported `0:0` matched no route

**Who found it.** A tester of the operator's tools.

**How it showed.** A list that ended in `permit 0:0` passed every route on FRR 8.4, and none here. No line was listed.

**The cause.** FRR 8.4 takes `0:0` for `internet`, which matches every route. `import` refused only the name.

**The fix.** The number is treated like the name: the statement that uses the list gets a line `not_imported_N`.

**The tests.** `frrs_internet_community_is_no_ordinary_one` fails without the fix. The case is `imported_internet_community_matches_nothing.py`.

**The cost.** The operator must write that term.
