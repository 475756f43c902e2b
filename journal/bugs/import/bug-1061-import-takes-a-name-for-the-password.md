# Bug 1061: the name of a BIRD constant became the password

**Who found it.** A tester of access and secrets.

**How it showed.** The peer got no session.

**The cause.** Any word after `password` was taken.

**The fix.** Only a string is. Anything else is listed, and so is a Junos key with a backslash.

**The tests.** `a_password_is_imported_only_if_it_is_known`, in `crates/migrate/tests/exact`, fails without the fix. The case is `import_takes_a_name_for_the_password.py`.

**The cost.** None.
