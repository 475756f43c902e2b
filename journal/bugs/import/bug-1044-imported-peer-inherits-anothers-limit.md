# Bug 1044: an imported peer inherited its neighbours' limit

**Who found it.** A tester of migration.

**How it showed.** A client with no IPv6 limit was closed for passing 5.

**The cause.** The commonest `max_prefixes_in` went to the group, and a peer's table is merged with its group's.

**The fix.** A table goes to the group only if all members have the same.

**The tests.** `a_peer_inherits_no_limit_from_another`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_peer_inherits_anothers_limit.py`.

**The cost.** None.
