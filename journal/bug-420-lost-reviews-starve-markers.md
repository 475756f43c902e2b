# Bug 420: with a large table, export rules that kept changing kept End-of-RIB away again

**Who found it.** A tester of the fix of [bug 373](bug-373-end-of-rib-follows-old-rules.md), which caused it.

**How it showed.** 1,000,000 routes, 60 slow clients, and every 3 s a change that matches no route. None had End-of-RIB after 420 s (`lost_reviews_starve_markers`).

**The cause.** A review needs the group that the last one led to. A client that went from one common group to the next was never served under that, so the exporter did not keep it. Each such review was lost, and called the marker off.
So did every review that the next change overtook.

**The fix.** A review makes its newer group known. A session waits for it through two further changes. If it is overtaken by a third, and eight changes have already put that marker off, what was dealt with is taken as it is.

**The test.** `changes_inside_the_pass_between_two_parts_call_no_marker_off`, and `rules_that_change_faster_than_they_are_compared_keep_no_marker_away`.

**The cost.** In that last case the marker can come before routes that only the overtaken changes let through, as in bug 373. They follow in later passes.

**Wrong guesses.** That [sharing the reviews](bug-414-reviews-freeze-slow-clients.md) would mend this too.
