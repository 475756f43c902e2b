# Bug 1065: `compare --mrt` left extended communities out, and did not say so

**Who found it.** A tester of migration.

**How it showed.** It said "agree" although only Stratus kept a route target.

**The cause.** FRR's dumps have none, and a dump without any cannot be told from one of FRR's.

**The fix.** The report has a line `Not compared` if Stratus has some.

**The tests.** `what_a_dump_says_nothing_of_is_named_and_not_compared` fails without the fix. The case is `compare_is_blind_to_stripped_targets.py`.

**The cost.** None.
