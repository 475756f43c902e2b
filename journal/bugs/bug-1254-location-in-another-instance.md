# Bug 1254: a location in a second IGP instance gets no costs

**Who found it.** A tester of real routers and connectors.

**How it showed.** Its client had the exit at cost 100, and not that at 10.

**The cause.** Only routers and prefixes that the root of `[igp]` reaches have costs.

**The fix.** Not tried. Each location would need its own longest match, and a rule for next hops beyond its instance.

**The test.** `location_in_another_instance.py`, which is expected to fail.
