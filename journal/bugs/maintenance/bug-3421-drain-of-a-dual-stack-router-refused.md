# Bug 3421: neither session of a dual-stack router could be drained

**Mended.** No release had it: it came with [the new check of a drain](../../drain-all-clear.md).

**Who found it.** A tester of the fixes.

**How it showed.** A PE with an IPv4 and an IPv6 session was the nearest exit of a location, but not of the cluster. Each drain was refused, as a client "may not be sent" the alternatives. So was the drain of a router whose address an export policy sets as next hop.

**The cause.** The check covers the whole router, but a drain lowers only one session's paths. A client that kept the other session's path was taken for one from which export withholds the alternative.
In the same way, the other session's routes counted as moving to stale paths, and as bringing backups.

**The fix.** What is listed is unchanged. A route is a reason to refuse only if the drained session has a path to it. Its alternative counts as withheld only if the client's best path does not stay on the router anyway.

**The test.** `bug_3421_*` in `rib`, and the case `drain_of_a_dual_stack_router_is_refused.py`.

**The cost.** The first of the two drains lists the routes that stay on the other session.

**What was not chosen.** Listing such a route at once, without the ledger, would also list VPN routes that have an alternative under another RD.
