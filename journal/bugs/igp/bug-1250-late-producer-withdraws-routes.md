# Bug 1250: after a restart, the first producer's part of the IGP withdrew the others' routes

**Who found it.** A tester of real routers and connectors.

**How it showed.** Producers of two areas returned 8 s apart, and clients lost all routes of a living PE meanwhile.

**The cause.** The fix of bug 931 held back only End-of-RIB, and that of bug 937 lets routes go after 15 s. Clients without graceful restart had it on 0.2.0 too.

**The fix.** Each node saves the sources of the costs, and how many routers they reached. The first costs are partial until either is back. Partial costs rank paths, but make no next hop unreachable. `show igp` says so.

**The test.** `bug_1250_partial_costs_make_no_next_hop_unreachable`, and `late_producers_withdraw_kept_routes.py`.

**The cost.** If an area never returns, tracking begins two minutes late. A new file, which 0.2.0 ignores.

**Wrong guesses.** The first fix asked graceful restart whom it awaited. That knows no families (bug 1332), and is off by default (bug 1335). Withholding all costs would send every client to wrong exits.
