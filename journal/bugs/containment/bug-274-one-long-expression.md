# Bug 274: one long AS-path expression on export took node after node out

**Who found it.** A tester of policy.

**How it showed.** With 2,000 ASes as `_A_|_B_|...` in a group's export policy, the owner of a new peer stayed in one step for over 4 s, and was taken out. So were the next two, and bystanders' sessions timed out.

**The cause.** Export reckoned a policy's cost from the number of its terms. This one took a millisecond for each route.

**The fix** is [that of bug 246](bug-246-slow-expression.md): the length of an expression no longer matters. Export also counts what the conditions read, as import does, which covers a saved expression without a table and a long list of communities to match.

**The test** is `a_long_list_of_ases_is_one_lookup_for_each_character_however_it_is_written`, and the case `one_long_expression`, whose peer now has its table in 0.1 s.

**The cost.** See bug 246.
