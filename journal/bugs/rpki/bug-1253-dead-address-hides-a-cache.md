# Bug 1253: a silent address hid the other addresses of a cache

**Who found it.** A tester of real routers and connectors.

**How it showed.** The ROAs expired, although the cache answered on IPv4.

**The cause.** The addresses of a name were tried in turn, under one limit of 5 s.

**The fix.** Each gets a head start of 250 ms.

**The test.** `dead_address_hides_a_named_cache.py`.

**The cost.** None.
