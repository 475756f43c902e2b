# Bug 1257: producers that returned in turn withdrew the last area's routes

**Who found it.** A tester of real routers and connectors.

**How it showed.** One `apply` reset eight producers. Once three areas were back, the fourth lost its routes.

**The cause.** Under a third of the routers was missing then.

**The fix.** That of [bug 1117](bug-1117-feeds-that-end-in-turn.md).

**The test.** `feeds_that_return_in_turn_withdraw_routes.py`.

**The cost.** The same.
