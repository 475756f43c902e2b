# Bug 630: End-of-RIB passed routes whose decisions were postponed

Two feeds sent 400,000 prefixes each at once. A client connected after all were acknowledged, and got End-of-RIB with 731,680 of them still to come.
A client with graceful restart drops what End-of-RIB passes. No fault was needed.

Shards [postponed](../../merging-floods.md) the routes of overlapping floods, and a first table did not wait for those.
Deciding new prefixes at once mended only a part: where the earlier best path was hidden from the client, as many routes were passed.

**Fix.** Postponing was taken out. It has returned with a statement in the log, for which End-of-RIB waits.

**Test.** `HOW=join end_of_rib_passes_postponed_routes.py`, also with `HIDDEN=1`.
