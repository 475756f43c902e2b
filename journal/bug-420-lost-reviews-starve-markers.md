# Bug 420: with a large table, export rules that kept changing kept End-of-RIB away again

**Who found it.** A tester of the fix of [bug 373](bug-373-end-of-rib-follows-old-rules.md), which caused it.

**How it showed.** 1,000,000 routes, 60 slow clients, and every 3 s a change that matches no route. None had End-of-RIB after 420 s (`lost_reviews_starve_markers`).

**The cause.** A review needs the group that the last one led to. A client that went from one common group to the next was never served under that, so the exporter did not keep it. Each such review was lost, and called the marker off.
So did every review that the next change overtook.

**The fix.** The present group is kept for a cursor in a closing pass. A session waits for it through two further changes. If it is overtaken by a third, and eight changes have already put that marker off, what was dealt with is taken as it is.

**The test.** `changes_inside_the_pass_between_two_parts_call_no_marker_off`, and `rules_that_change_faster_than_they_are_compared_keep_no_marker_away`.

**The cost.** In that last case the marker can come before routes that only the overtaken changes let through, as in bug 373. They follow in later passes.

**What is left.** The case is expected to fail. The history's budget holds about 70 s of its churn, and its closing passes take longer. So a review then cannot tell what the client holds, and the pass begins again.
That happens eight times at most, which by reckoning puts the marker at some 12 minutes, where it came after 2 to 4 before the fix of bug 373. No run was long enough to see it come. Routes flow meanwhile.
To begin again less often, when nothing that is known differs, would mend that. It would give up exactness sooner, and was not tried.

**Wrong guesses.** That [sharing the reviews](bug-414-reviews-freeze-slow-clients.md) would mend this too.
