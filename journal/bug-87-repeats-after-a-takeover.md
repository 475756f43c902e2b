# Open: a takeover around a closing pass repeats announcements

**How it shows.** A client that is slower than the churn gets [a closing pass](end-of-rib.md) before its End-of-RIB. If its session moves during that pass or the next, routes that the closing pass sent early
are announced again, unchanged. In the test those are all 200 routes, against under 40 without the move. The stream is unbroken and the table is right.

**Cause.** The list of those routes is the owner's own, and does not move with the session (I16).

**What was weighed, on paper only.**

| | why not |
| --- | --- |
| Put into the cursor how far the log was when each chunk was encoded. | A route that first changed after the pass was planned is older than that, and was never sent. The next pass would leave it out, which is far worse than a repeat. |
| Journal the list. | It is exact, but takes 8 bytes for each route on every copy, and a hash whose secret all nodes share. Beyond a budget the routes would be repeated all the same. |

**Test.** `a_takeover_repeats_nothing_that_a_closing_pass_has_sent`, in `rib/src/export/tests/mod.rs`, is expected to fail.

**Also seen, and not traced.** ADD-PATH peers got needless withdrawals around a fault in 5 of 409 random runs. By reading, the cause is alike: the lists of deferred withdrawals do not move either, and the pass that
finds them again withdraws every path id that the peer may hold.
