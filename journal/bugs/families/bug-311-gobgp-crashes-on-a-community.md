# Bug 311: one well-formed extended community from eBGP crashed GoBGP clients

**Who found it.** A tester of the clients.

**How it showed.** GoBGP 3.10 panicked on a route with an extended community that begins with 800b, 810b or 820b. The other 377 pairs of type and subtype that were tried did no harm.

**The cause** is in GoBGP, which reads those as 20 bytes long. Stratus passed them on, as RFC 4360 asks, and no policy can name them.

**The fix.** They are taken out of eBGP routes, like the other internal communities, unless the group allows attribute 16. From iBGP they are still reflected, as well-formed attributes 23 and 40 are, which harm FRR.

**The test** is `communities_that_crash_gobgp_do_not_come_in_from_ebgp`, and the case `gobgp_crashes_on_a_community`.

**The cost.** Three experimental types no longer cross the border by default.
