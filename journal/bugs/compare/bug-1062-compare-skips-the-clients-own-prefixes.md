# Bug 1062: `compare --to` skipped every prefix in which the client's own path wins

**Who found it.** A tester of migration.

**How it showed.** FRR sent the client another's path, Stratus sent nothing, and `compare` said that they agree.

**The cause.** Our session is sent the client's own paths, so whole prefixes were left out.

**The fix.** Only the other's paths that come from that client's announcements are left out.

**The tests.** `only_a_clients_own_paths_are_left_out_and_not_its_prefixes` fails without the fix. The case is `compare_skips_the_clients_own_prefixes.py`.

**The cost.** None.
