# Bug 915: clients that keep reading are closed while a 6PE table churns

**Found** by a tester of the families.

**Seen.** Up to 34 of 150 clients got Cease "out of resources", and none had End-of-RIB.

**Cause.** Every labelled unicast route was urgent, and a pull took one step for each view among the urgent routes, whatever its room. Each offer left one more view.

**Fix.** `advance_all` stops once the offer is full, which also covers flowspec and a table of host routes.

**Tried and undone.** [With only host routes urgent](../../../experiments/labelled-by-origin.patch), the others lay by origin and packed like unicast. That withdrew live routes: [bug 1184](../export/bug-1184-returned-labelled-routes.md).

**The late End-of-RIB.** After 130 s, 84 of 150 still lacked it, and had read 50 to 70 MB each. Urgent routes went by position, so each offer sent the first ranges' changes again, and the rest of the table got what was left.
Unless the table is calm they now go like any backlog, the oldest first, in half the room. All 150 then had End-of-RIB in that time, at a peak of 303 MiB against 345 (one run).
In a run of 430 s the nodes stayed between 313 and 338 MiB in the samples from the third minute on, with a peak of 365, and no client was closed.

**Test.** `urgent_routes_under_churn_fill_no_more_than_a_peers_room_and_its_table_ends`, `churn_does_not_lengthen_a_first_table_of_urgent_routes`, and `labelled_churn_closes_reading_clients.py`, also with `FORM=marker`.
