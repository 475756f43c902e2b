# Open: bug 92, a takeover repeats withdrawals while one is deferred

**How it shows.** ADD-PATH peers got needless withdrawals around a fault in 5 of 409 random runs. A test shows what is probably the same, without ADD-PATH: one withdrawal waits for the barrier, others are
sent meanwhile, and the session moves. It is then sent 8 withdrawals where it would have had one. Its table is right, and no route that it should hold is withdrawn.

**Cause.** The lists of deferred withdrawals do not move with a session. Its cursor says only since when one may be outstanding. The pass that finds them again does not know what the peer holds of anything that has
changed since, so it withdraws every route and path id that the peer is not to hold.

**What was weighed, on paper only.**

| | why not |
| --- | --- |
| Journal the lists, as for [bug 87](bug-87-repeats-after-a-takeover.md). | It is exact. But a list is shared by a whole update group and is rewritten at each barrier, and every session would journal it each time, in ordinary churn. |
| Ask the history what the peer held. | The cursor does not say which decision the peer last had of each route. A wrong guess leaves a withdrawn route with the peer for good, which is far worse than a repeat. |

**Test.** `a_takeover_adds_no_withdrawal_to_those_that_were_deferred`, in `rib/src/export/tests/deferred.rs`, is expected to fail.
