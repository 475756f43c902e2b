# Bug 1038: `import` printed the secret of a key chain

**Who found it.** A tester of migration.

**How it showed.** `key-string hunter2` was printed, and copied into a comment that `config show` shows.

**The cause.** A listed statement was cut only after a word that ends in password, key or secret.

**The fix.** It is cut after any word that has one of seven, and before an encrypted value or a URL. That also covers SNMP communities and archive sites inside Junos's `groups`.

**The tests.** `no_kind_of_secret_is_listed`, in `crates/migrate/tests/exact`, fails without the fix. The case is `import_prints_a_key_string.py`.

**The cost.** Some statements are listed shorter. Each still has its line.
