# Bug 1055: imported ADD-PATH ignored its family

**Who found it.** A tester of migration.

**How it showed.** The OPEN no longer offered to receive IPv4 paths, and `add paths off` did not stop the offer to send.

**The cause.** Each statement set the peer's one key.

**The fix.** Readers note both directions for each family. One function makes our keys of that, and lists the peer if they cannot say it.

**The tests.** `add_path_follows_each_familys_last_setting`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_add_paths_ignores_its_channel.py`.

**The cost.** None.
