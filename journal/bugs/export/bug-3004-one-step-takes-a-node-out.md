# Bug 3004: one step of export takes every node out in turn

**Mended.** A tester of VPNs and overload found it.

**How it showed.** 20 slow PEs were behind on moved prefixes. One `apply` changed import and added 300 costly export terms. Single steps ran for 1 to 4 s, and nodes were taken out 7 to 12 times in 25 s.

**The cause.** The [step over all changed pages](bug-1910-no-order-under-a-new-policy.md) had up to 128,000 rows, and only its bytes could stop it. A try that failed was repeated in the next pull, and by the next owner.
The withdrawals of routes that have changed their position, and the routes that run ahead, had no bound in time either.

**The fix.** All three end with the turn's processor time, and keep their progress.

| step | what is kept |
| --- | --- |
| changed pages | The encoded pages, and the index at which it began. Later pages are read as of that index, for which the low watermark waits. The peer is sent nothing else meanwhile. A step that is too long is not tried again under the same rules. |
| moved routes | Its last index, and its parts. It can now be cut. At first the parts lay only in the cache, and the search found a peer that never caught up. |
| routes ahead | [Each part has its own view](bug-3005-routes-ahead-close-reading-clients.md). |

Nothing of the first two is sent until it is whole. So they are no state of the session, and a new owner begins again (I2).

**The tests.** `and_if_the_changed_pages_take_many_turns_to_encode`, `many_moves_take_many_short_turns_and_none_of_the_work_is_lost`, and `one_export_step_takes_a_node_out.py`.

**The cost.** In that case prompt PEs still waited for up to 1.3 s. While its step is encoded, a PE gets no route of any family, not even an urgent one. PEs with their own filters each pay the whole work, one after another.
New rules, new memberships or a route that changes its position begin the step again. The fourth time it is given up, and the order with it, so that the peer gets some routes.

**Options that lost.**

- To give up once the turn is over. A costly policy would then always cost the order.
- To leave finished pages in the cache, and go to the present each time. Churn outdates them as fast as they are encoded.
- To begin in the middle of a pull. A slow peer must then read that pull's other output between two turns, while the low watermark waits.

**Found on the way.** With the step given up for good, the search reached a range that took new rules at one target, and then went on to a second from before those rules, with nothing to compare them with.
It was sent a route that was gone when the policy came into force, with that policy's edits. Such a range now goes to the present (`escapes_comparison`).
We first blamed ranges that take new rules in place, which the same check covers. It showed in one of 700 seeds.
