# Bug 3187: an acquired router's own prefix is RPKI-invalid

**Open.**

**Who found it.** A tester of real routers.

**How it showed.** A prefix with an empty path from a session in `local_as`, and a ROA for that AS, was rejected.

**The cause.** By reading: An empty path is validated with `router.asn`.

**What is left.** No fix has been tried. The proposal: Use the session's AS.

**The test.** `acquired_routers_own_prefix_is_rpki_invalid.py`, which is expected to fail.
