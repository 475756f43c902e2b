# Bug 1424: a new root in a smaller IGP lost its routers' routes

**Who found it.** A tester of changes to the configuration.

**How it showed.** `routers` and `track` moved to an IGP of a third the size. Its next hops were unreachable for five minutes.

**The cause.** What the new root reached was compared with what the old one had, and passed for a large loss.

**The fix.** Losses are measured from one root. When `igp.routers` change, the count begins again, unless the old ones show a large loss too, or most of the IGP has dropped its links to the new root.

**The test.** `new_root_in_a_smaller_igp_withdraws_its_routes.py`.

**The cost.** None.
