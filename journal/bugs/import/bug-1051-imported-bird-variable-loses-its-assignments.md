# Bug 1051: an assignment in a BIRD function was dropped

**Who found it.** A tester of migration.

**How it showed.** A backup got LOCAL_PREF 200, in place of 80.

**The cause.** Any assignment to a name with a known value counted as done, and parameters and the caller's variables had one.

**The fix.** On entering a function, each name that it assigns to loses its value. Only a variable that is set once, to a literal, gets a new one.

**The tests.** `a_variable_of_birds_that_is_no_constant_is_listed`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_bird_variable_loses_its_assignments.py`.

**The cost.** None.
