# Bug 1113: a collector lost the routes of a peer that returned without ADD-PATH

**Seen.** A tester of real routers and connectors found it. At the peer's End-of-RIB, all its live routes were withdrawn.

**Cause.** The inherited stale paths kept their ids. BMP wrote their withdrawals without ids, which named the new routes.

**Fix.** A path whose id the session cannot express is not reported. Peer Down has withdrawn it already.

**Test.** `bmp_loses_routes_when_path_ids_go.py`.

**Cost.** None.
