# Bug 3153: a drain overlooked our own default route

**Mended.**

**Who found it.** A tester who worked as a user with real routers.

**How it showed.** `default_originate` pointed at the drained router, and the drain gave the all-clear.

**The cause.** Such a route is added at export, and no next hop was looked at.

**The fix.** Any route that would still be sent with one of the router's next hops is listed: a default route, a `[route]`, or one whose next hop a policy sets. [The design](../../drain-all-clear.md).

**The test.** The search `a_drain_lists_just_the_routes_that_some_client_then_lacks`, and the case `drain_overlooks_our_default_route.py`.
