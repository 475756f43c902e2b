# Bug 2120: after a hand-over, one peer could hold back all clients

**How it showed.** A cluster with 1,000 routes and 60 clients handed its sessions over, and one peer then sent 30,000 new routes a second for 14 s. Some clients were sent no other peer's change for 18 s. No route was wrong.

**Cause.** A [first load](../../export-debt.md) begins within 5 s of a Loc-RIB's first route. The new cluster's Loc-RIB was that young, although its clients had long been served.
A node that joins was exempt only if a tick found it copying the table. That race was read in the code, and not seen.

**Fix.** A node has no first load if its Loc-RIB has routes when it enters service, or when its cluster begins to speak. A silent cluster still gathers its copy in one round.

**Test.** `hand_over_begins_a_first_load.py`.
