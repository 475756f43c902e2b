# Bug 1174: `compare --mrt` succeeded if the old reflector rejected a whole family

**Who found it.** A tester of the fixes to previews, `import` and `compare`.

**How it showed.** It exited with 0, and only said that IPv6 was not compared.

**The cause.** The fix of bug 1067 took an empty table for one that was not dumped. A dump does not tell them apart.

**The fix.** The command fails, and names both explanations.

**The tests.** `what_a_dump_says_nothing_of_is_named_and_not_compared` fails without the fix. The case is `compare_agrees_with_an_empty_table.py`.

**The cost.** A BIRD's tables must be dumped into one file.
