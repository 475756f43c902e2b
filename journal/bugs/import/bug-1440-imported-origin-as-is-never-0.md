# Bug 1440: an imported `bgp_path.last` was never 0

**Who found it.** A tester of clients and migration.

**How it showed.** Stratus reflected routes with an empty path or a last AS_SET, which BIRD rejected.

**The cause.** `origin_as` and `first_as` match no such path.

**The fix.** A list with 0 also matches a path that has no such AS.

**The test.** `bird_keeps_its_zeros_and_drops_its_martians`, and the case `imported_origin_as_is_never_0.py`.

**The cost.** None.
