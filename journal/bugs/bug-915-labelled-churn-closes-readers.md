# Bug 915: clients that keep reading are closed while a 6PE table churns

**The closes are mended, and the late End-of-RIB is open.** **Found** by a tester of the families.

**Seen.** Up to 34 of 150 clients got Cease "out of resources", and none had End-of-RIB.

**Cause.** Every labelled unicast route was urgent, and a pull took one step for each view among the urgent routes, whatever its room. Each offer left one more view.

**Fix.** `advance_all` stops once the offer is full, which also covers flowspec and a table of host routes.

**Tried and undone.** [With only host routes urgent](../../experiments/labelled-by-origin.patch), the others lay by origin and packed like unicast. That withdrew live routes: [bug 1184](bug-1184-returned-labelled-routes.md).

**Left.** Without that part no client was closed in two runs, but none had End-of-RIB after 70 s. After 130 s, 84 of 150 still lacked it, and had read 50 to 70 MB each.
The nodes' peak was 318 MiB of 400 in the shorter run, and 345 in the longer. Longer churn was not tried. With that part, all 150 had End-of-RIB within 70 s, at a peak of 276 MiB.

**Test.** `urgent_routes_under_churn_fill_no_more_than_a_peers_room_and_its_table_ends`, and `labelled_churn_closes_reading_clients.py`. Its `FORM=marker` shows what is open.
