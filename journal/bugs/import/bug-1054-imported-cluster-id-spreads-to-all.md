# Bug 1054: one BIRD session's cluster id became everyone's

**Who found it.** A tester of migration.

**How it showed.** A looped route was reflected.

**The cause.** A session without an id took the first that the file named.

**The fix.** A client without one gets BIRD's router id.

**The tests.** `one_sessions_cluster_id_is_not_anothers`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_cluster_id_spreads_to_all.py`.

**The cost.** None.
