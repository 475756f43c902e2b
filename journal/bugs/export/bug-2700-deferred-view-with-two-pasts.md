# Bug 2700: a VPN view that defers withdrawals could have two pasts

**Found** by the export search, while one more draw in `search/nodes.rs` had shifted its seeds. It came with [the order of withdrawals](../../withdrawal-order.md), after 4833e38c.

**Seen.** A peer was sent the withdrawal of one VPN route twice. Its view was index 40, with withdrawals deferred from 32. A standby skipped the log from 51 to 58, and then took the session over.
A test that was written from that trace showed worse: if the route has also moved back inside the skipped part, **the peer is sent its withdrawal and no announcement.**

**Cause.** The node had recalled one index from its former table, for a session of its own, and had fetched the other from the peer's owner.
A route that moved inside the skipped part then lies in two rows: one that the node dated itself, and one with the true date. A view with one index holds only one of them, but a view that defers withdrawals holds both.
The digest of `skips` did not refuse the session, as the peer had heard of nothing after 51.

**The rule that was lacking.** Indexes that are read together must have come through the same skips. Milestones and merging already kept it.

**Fix.** Such a session gets a Cease, like any whose routes a node cannot tell, if a route in that range has moved since the peer's newest view (`Table::has_one_past`).

**Cost.** That also ends a session whose two indexes one node recalled at different moments of the log, or whose route moved only after the skipped part.
All of it needs a node that skips the log while it has sessions' last copies, a VPN client in the middle of a round, and a route that returns under another target.

**Test.** `export/tests/two_pasts.rs`. Two of its three tests fail without the fix.
