# Bug 1112: ROAs expired before the backup cache was tried

**Seen.** A tester of real routers and connectors found it. With `expire = 20` the preferred cache hung, and a hijack went out until the backup had answered.

**Cause.** Expiry did not wait for the other caches.

**Fix.** ROAs expire only once every cache has failed. That replaces a new writer's 5 s of grace.

**Test.** `the_configuration_in_force_says_when_roas_expire`, and `roas_expire_beside_a_working_cache.py`.

**Cost.** While caches hang, ROAs can outlast `expire` by the time that it takes to find that out.
