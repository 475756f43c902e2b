# Bug 1420: new `routers` priced the old configuration

**Who found it.** A tester of changes to the configuration.

**How it showed.** One `apply` moved the root of `[igp]`. Clients were sent their whole table by a wrong exit, or lost it, for up to 4 s.

**The cause.** The fix of bug 954 made the new configuration wait for its costs, but the costs replaced the old ones at once. Shards applied them under the old groups and `track`.

**The fix.** Costs are named by the `routers` that they come from, and not by their location. A shard looks up those of its own configuration. The old ones stay beside the new, and follow the IGP, until no shard decides by them. That replaces the rule for removed locations.

**The test.** `bug_1420_each_configuration_finds_the_costs_of_its_own_routers`, and `new_routers_price_the_old_configuration.py`.

**The cost.** While the root of `[igp]` moves, all costs are computed and kept twice.
