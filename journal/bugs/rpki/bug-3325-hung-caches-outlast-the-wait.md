# Bug 3325: hung RPKI caches outlast `startup_wait`

**Open.**

**Who found it.** A tester of connectors.

**How it showed.** With two preferred caches frozen and a third working, clients held an invalid route for 20 s after a first start.

**The cause.** By reading: A cache is asked only when all before it have failed, which takes 20 s each.

**What is left.** No fix has been tried. The proposal: Ask all at once at a start.

**The test.** `hung_first_cache_outlasts_the_startup_wait.py`, which is expected to fail.
