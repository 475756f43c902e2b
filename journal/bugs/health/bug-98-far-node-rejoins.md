# Bug 98: with one far node, a restarted node could take over a minute to return

**How it showed.** One node of three is 50 ms away, a peer changes 120,000 routes a second, and the nodes restart in turn (`far_node_rejoins`, which is a probe of the audit's `move`).
In two runs of six the cluster had not settled a minute after one restart. The probe then crashed the next node, which took the majority, and with it the session.

**Cause.** It was the near nodes that were slow: the far one returned in 5 s. A newcomer copies the Loc-RIB from all the others under one credit, as their answers share its card. That credit took the near donor's round trip for
the distance, and the far donor's for a queue. So it stayed close to its least, and each donor sent about 1 MB/s.

**Fix.** What a donor's quickest answer took beyond the nearest donor's is left out of its round trips (`loc_rib/copy.rs`). The near nodes then returned in 4 and 7 s, against 17 to 23 s just before.

**Test.** `a_far_donor_beside_a_near_one_is_not_taken_for_a_queue` took 23 s for 20 MiB before. `donors_at_any_distance_keep_the_queue_at_a_narrow_card_short` guards the other side.

**Cost.** A queue that a donor's first answer meets counts as distance, until one of its answers is quicker. No format changes.

**Wrong guesses.** That the copy competed with the churn which [pacing now lets through](../containment/bug-80-credit.md). The links were nearly idle. We weighed a credit for each donor, but fifteen would each have to grow by themselves.

**A second reader** reran the case and all of the audit's `move` with CUBIC, once each, and they passed. The cluster settled within 11 s of each restart of the two probes with a far node, which the audit excuses no longer.
Both tests fail without the fix. Donors that die or have a narrow card were only thought through. Nothing was found.
