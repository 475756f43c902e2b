# Bug 1254: a location in a second IGP instance got no costs

**Who found it.** A tester of real routers and connectors.

**How it showed.** Its client had the exit at cost 100, and not that at 10.

**The cause.** Only routers and prefixes that the root of `[igp]` reaches had costs.

**The fix.** If that root reaches none of a location's `routers`, one in another instance will do. Each location has its own longest match, and `track` still goes by that of `[igp]`. The reflector's own instance comes first, as the other may still have a redistributed copy of a dead router's loopback.

**The test.** The two Rust tests named `bug_1254_...`, and `location_in_another_instance.py`.

**The cost.** Such a location ranks next hops outside its instance by its configured costs, and no longer by those of `[igp]`. See also bugs 1505 and 1506.
