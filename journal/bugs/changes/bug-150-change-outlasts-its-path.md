# Bug 150: a change that was held back outlasted its path, and removed another session's route

**How it showed.** In unit tests, written after reading how a shard reuses the ids of its sources. An acknowledged route was withdrawn for good. In a second test, a path whose session had long ended was advertised
again, in between two changes of a live one. It was not seen on real processes.

**Cause.** A shard has just been read, and one of its routes waits for a withdraw barrier. A session brings a path, changes or withdraws it, and ends. That change is held back until the path has been decided on (I8).
If the shard's first review came before the route's turn, it dropped the path, as the fix of [bug 5](../deciding/bug-05-leak-of-an-ended-peer.md) requires, but not the change.

- A withdrawal that is held back names its source only by an id, which is free once the source has no path. The next session got that id, and the withdrawal removed its path to the same route.
- If the route was withdrawn first, nothing released the change. It stayed until the next time that the route had a change held back, however much later, and was then carried out.

A route's own turn could do the same. It first drops the paths that are quarantined or superseded, and a false alarm of the watchdog then ended it before the changes were released.

**Fix.** That review leaves a route alone that has changes held back. Its turn, which it is queued for, then drops the paths and releases the changes together. Bug 5 stays mended: a route holds changes back only after it has been
decided, reviewed or left without a path, and by then it has no path of a session that ended during the read.
After a false alarm, the changes of the paths that have been dropped are released at once.

**Tests.** `a_withdrawal_of_an_ended_session_does_not_hit_the_next_session_to_get_its_sources_id`, `an_announcement_of_an_ended_session_does_not_outlast_its_routes_withdrawal`
and `a_false_alarm_leaves_no_change_without_its_path`. Each fails without the fix.

**Cost.** One look-up for each waiting route in that review. No format changes.

**Wrong guess.** That the model of the decision would find it, once it could review without deciding and had most of its actions on one prefix. It passed 3,000 such cases without the fix.
It took [random walks](../../doubts.md#shards-and-the-loc-rib) that crowd their events between an activation and its review.

**A second reader** found no hole. With the review's part of the fix taken out, the first two tests failed. So did a new one, which passes with it: 4,000 fixed walks around a first review check that no path of a session that ended
during the read is decided on, and that just the live paths stay (`a_path_of_a_session_that_ended_during_a_read_is_never_decided_on_and_no_other_stays`). Only read: the release after a false alarm, the wait of
bug 137, and what else holds a source's id. The ids under which paths are sent go by the peer's address, and intake looks its source up for each message.
