# Bug 1250: after a restart, the first producer's part of the IGP withdrew the others' routes

**Who found it.** A tester of real routers and connectors.

**How it showed.** Producers of two areas returned 8 s apart, and clients lost all routes of a living PE meanwhile.

**The cause.** The fix of bug 931 held back only End-of-RIB, and that of bug 937 lets routes go after 15 s. Clients without graceful restart had it on 0.2.0 too.

**The fix.** Costs are marked as partial while the restart awaits a peer whose group has BGP-LS. Partial costs rank paths, but make no next hop unreachable. `show igp` says so.

**The test.** `bug_1250_partial_costs_make_no_next_hop_unreachable`, and `late_producers_withdraw_kept_routes.py`.

**The cost.** If such a peer never returns, tracking begins only after `deferral_time`. A message between nodes changed.

**Wrong guesses.** Withholding all costs would send every client to wrong exits for three minutes because one spare producer is off.
