# Bug 377: a refresh waited for tens of seconds beside a busy peer

**Who found it.** A tester.

**How it showed.** Three nodes were 90 ms apart, and one peer changed a losing path 50 times a second. An idle client of the same node asked for a refresh, which began after 9 to 40 s (`busy_neighbour_starves_a_refresh`).

**The cause.** The first fix of [bug 332](bug-332-minority-answers-a-refresh.md) granted a request at the end of a checkpoint. A checkpoint takes in only the sessions that are ready as it begins, and an idle one is ready only at a tick.

**The fix.** A refresh no longer waits for a checkpoint, but for a proof of the majority, and its session stays ready until then. It now begins after 0.3 s.

**The test.** The case, and `a_first_table_and_a_refresh_wait_for_a_proof_that_began_after_them`.

**The cost.** That of bug 332.
