# Bug 1067: `compare --mrt` blamed policy for a family that the dump lacked

**Who found it.** A tester of migration.

**How it showed.** With a dump of `master4`, each IPv6 route was one that only Stratus has.

**The cause.** Both unicast families were always compared.

**The fix.** A table knows its families, be it from a dump or a session. Any other that Stratus has is named as not compared.

**The tests.** `what_a_dump_says_nothing_of_is_named_and_not_compared` fails without the fix. The case is `compare_blames_birds_policy_for_ipv6.py`.

**The cost.** None.
