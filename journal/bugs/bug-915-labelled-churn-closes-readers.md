# Bug 915: clients that keep reading are closed while a 6PE table churns

**Found** by a tester of the families.

**Seen.** Up to 34 of 150 clients got Cease "out of resources", and none had End-of-RIB.

**Cause.** Every labelled unicast route was urgent, and a pull took one step for each view among the urgent routes, whatever its room. Each offer left one more view.

**Fix.** `advance_all` stops once the offer is full, which also covers flowspec and a table of host routes. And only host routes of labelled unicast are urgent, so the others lie by origin, and pack like unicast.

**Cost.** A labelled route that is shorter than a host route no longer overtakes a backlog under heavy churn.

**Test.** `urgent_routes_under_churn_fill_no_more_than_a_peers_room_and_its_table_ends`, and `labelled_churn_closes_reading_clients.py`.
