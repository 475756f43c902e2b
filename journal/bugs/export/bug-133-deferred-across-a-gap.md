# Bug 133: a stalled client with a deferred withdrawal was closed when it read on

**How it showed.** The model refused a peer long after its last sweep, and a unit test then showed it plainly. A client stops reading while one of its withdrawals waits for the [barrier](../../withdraw-barrier.md).
Tombstones are [swept](../memory/bug-22-stalled-client-closes-source.md), and all that it needs are kept. When it reads on, its cursor is refused, which ends the session. No node fails. That breaks P6. It has not shown on real processes.

**Cause.** Deferred withdrawals mostly go out before the next pass. But not if another family has used some of the same pull, or if the export policy has changed. The pass then crosses the gap, and the cursor
claimed all of the log from the first pass that had deferred something to its last.

**Fix.** As in [bug 123](../changes/bug-123-two-changes-across-a-gap.md), the cursor keeps the ends of those passes apart. Beyond eight, the two closest are joined.

**Test.** `withdrawals_may_stay_deferred_while_a_pass_crosses_a_gap`: with two families, with a change of policy, and with lists that have been lost.

**Cost.** The form of a cursor changes. It has up to eight spans in place of one index, while something is deferred.

**Wrong guess.** Bug 22 had listed this as a cost, as if it took withdrawals that stay deferred for long. Two families are enough.

**A second reader** saw the test fail without the fix, and ran 3,000 seeds of a model whose sweeps leave nobody out (`sweeps_that_know_what_every_peer_holds_leave_no_stale_route`). None left a stale route.
In seed 95 a withdrawal stayed deferred while five passes crossed gaps, and the peer was refused, since only four ends were kept apart. Now eight are. Beyond that a client can still be closed.
