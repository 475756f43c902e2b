# Bug 496: a cached step repeated the withdrawal of a route that had since returned under another origin

**Seen.** In the export's search, in about one seed of 500 with routes that move, and before any release had exact views. A peer was sent the withdrawal of a route that it no longer held.

**Cause.** A step is served from the cache if its pages have not changed since it was made. To retire a withdrawn route's row adds no undo entry, so it did not count as a change. The peer got the move's withdrawal, and then the cached one.
Had the route's new position been sent in between, the second would have removed a live route.

**Fix.** Retiring a row is a change of its page.

**Test.** Seed 64 of `also_while_routes_return_under_other_origins`, which is among those that always run.
