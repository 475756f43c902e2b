# Bug 3167: an address that was added during a run of the hook had no route for a minute

**Mended.**

**Who found it.** A tester of connectors.

**How it showed.** Its route came after 69 s, against 6 s between two runs.

**The cause.** A change of the addresses brought the next run forward only if none was under way.

**The fix.** A run is due whenever the last one had other addresses.

**The test.** `an_address_that_is_added_during_a_run_gets_the_next_at_once`, and `hook_misses_a_new_address.py`.

**The cost.** None.
