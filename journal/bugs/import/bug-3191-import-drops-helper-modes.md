# Bug 3191: `import` loses BIRD's LLGR helper and FRR's N bit without a word

**Open.**

**Who found it.** A tester of real routers.

**How it showed.** Six seconds after a client was lost, the old reflector's clients had its route, and the cluster's had none.

**The cause.** By reading: No stale time is written, and `restart_time = 0` clears the N bit.

**What is left.** No fix has been tried. The proposal: List the difference.

**The test.** `imported_helper_drops_kept_routes.py`, which is expected to fail.
