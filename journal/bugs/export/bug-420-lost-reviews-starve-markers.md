# Bug 420: with a large table, export rules that kept changing kept End-of-RIB away again

**Who found it.** A tester of the fix of [bug 373](../restart/bug-373-end-of-rib-follows-old-rules.md), which caused it.

**How it showed.** 1,000,000 routes, 60 slow clients, and every 3 s a change that matches no route. None had End-of-RIB after 420 s (`lost_reviews_starve_markers`).

**The cause.** There were two. A review needs the group that the last one led to. A client that went from one common group to the next was never served under that, so the exporter did not keep it. Each such review was lost, and called the marker off.
So did every review that the next change overtook. And the history's budget holds about 70 s of the case's churn, while its closing passes take longer. A review then could not tell what the client holds, and the pass began again, eight times.

**The fix.** The present group is kept for a cursor in a closing pass. A session waits for a review through two further changes. If it is overtaken by a third, and eight changes have already put that marker off, what was dealt with is taken as it is.

A route that has not changed since the pass began needs no history. So where the history falls short, the marker awaits all routes that have, and the pass goes on. That gives up no exactness.
All such changes before the end of one closing pass count as one of the eight. A cursor that a change took out of settling settles some routes in the very pull that brings it back, or changes could keep in step with it for ever.

**The test.** `changes_inside_the_pass_between_two_parts_call_no_marker_off`, `rules_that_change_faster_than_they_are_compared_keep_no_marker_away`, and `a_history_that_falls_short_has_no_closing_pass_begin_again_and_no_route_lacking`.
`nor_does_it_keep_the_marker_away_while_rules_keep_changing` guards the bound. In the case, the first of the 60 markers comes after some 180 s, and the last after 260 to 400 s. Before the fix of bug 373 they took 2 to 4 minutes.
It needs its cores. On a machine with a load of about 200, two runs of three had not finished after 420 s. In the third, a log showed that the last clients had each lost a review, some as three changes overtook it.

**The cost.** If changes overtake their reviews, the marker can come before routes that only those let through, as in bug 373. They follow in later passes.
A review keeps one more list, of 1 MiB of routes at most. Under heavy churn and 11 changes, a tester saw markers after 80 to 123 s, where the earlier programs took 54 to 76. An awaited route that is hidden or gone may be withdrawn needlessly. No format changes.

**What is left.** If over 1 MiB of routes (65,536 paths of IPv4) have changed and the history is lost too, or [the lists have no room](../memory/bug-435-reviews-pass-the-budget.md), the pass still begins again, eight times at most. The marker is then late, and not wrong.

**Wrong guesses.** That [sharing the reviews](bug-414-reviews-freeze-slow-clients.md) would mend this too. That the pass should simply begin again less often: a marker could then lack a route after a single change.
That a cursor behind the horizon is always refused at its first pull. It waited for its review first, which a model found once that took longer.
