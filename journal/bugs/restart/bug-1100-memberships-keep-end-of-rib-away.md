# Bug 1100: new memberships keep End-of-RIB away

**Found** by a tester of the families.

**Seen.** A PE that was slower than the churn added a membership every 3 s. It held all its routes, and got no End-of-RIB.

**Cause.** The marker waited until every range had the present filter, which takes a whole round without a change of it.

**Fix.** For a peer that has been behind for 15 s, it waits only for the pages in which some route has, or had in the peer's view, a target on which the two filters differ.
Those pages go first, as they do when export rules outrun a peer (bug 373). To end the table under the former filter was not tried, as the marker would then precede routes that the peer has asked for.

**Left.** If each membership brings more than the peer reads until the next, and than one offer holds, its table is never whole.

**Test.** `new_memberships_keep_no_end_of_rib_away`, and `new_memberships_keep_end_of_rib_away.py`.
