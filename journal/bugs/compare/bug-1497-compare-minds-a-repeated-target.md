# Bug 1497: `compare` minded a repeated route target

**Who found it.** A tester of clients and migration.

**How it showed.** It failed over `[rt:1:1]` against `[rt:1:1 rt:1:1]`, which FRR had made.

**The cause.** The lists were sorted, but kept their repeats.

**The fix.** They are compared as sets.

**The test.** The case `compare_minds_a_repeated_target.py`.

**The cost.** None.
