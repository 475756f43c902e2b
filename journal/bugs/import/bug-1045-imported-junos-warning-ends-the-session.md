# Bug 1045: a limit at which Junos only warns ended the session

**Who found it.** A tester of migration.

**How it showed.** `prefix-limit maximum 5` closed a client with 8 prefixes. No Junos was run.

**The cause.** `teardown` was ignored.

**The fix.** A limit without it is listed, and left out.

**The tests.** `a_limit_of_junoss_ends_the_session_only_with_teardown`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_junos_warning_ends_the_session.py`.

**The cost.** None.
