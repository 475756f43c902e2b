# Bug 1039: a variable of `+10` without quotes set the value

**Who found it.** A tester of migration.

**How it showed.** `vars.bias = +10` gave LOCAL_PREF 10, in place of 110.

**The cause.** To TOML, +10 is 10. Only a term's own text was checked for a sign.

**The fix.** One check now serves terms and variables. A bare `-10` in a variable did subtract, and still does. A saved file starts as before.

**The tests.** A row of `what_could_never_work_is_refused` fails without the fix. The case is `bare_plus_in_a_variable_sets_the_value.py`.

**The cost.** A file with such a variable needs quotes before it is applied again.
