# Bug 2700: a VPN view that defers withdrawals can have two pasts

**Open.** Found by the export search (`also_while_routes_return_under_other_origins`), while one more draw in `search/nodes.rs` had shifted its seeds. No seed of today's first 150 shows it, and it has no case.

**Seen.** A peer was sent the withdrawal of one VPN route twice. Its view was index 40, with withdrawals deferred from 32. A standby skipped the log from 51 to 58, and then took the session over.

**Cause (by reading the trace).** That node had recalled index 32 from its former table, for a session of its own, and had fetched index 40 from the peer's owner.
A route that moved inside the skipped part then has two retired rows: one that the node dated itself, and one with the true date. A view with one index holds only one of them. A view that defers withdrawals holds both.
The digest of `skips` does not refuse the session, as the peer had heard of nothing after 51.

**Worse, by reading only.** If the route has also moved back inside the skipped part, the recalled value lies in the live row. The peer could then be sent the withdrawal, and no announcement.

**It needs** a node that skips part of the log while it has sessions' last copies, a lagging VPN client in the middle of a round, and a route that changes its lowest target in the skipped part.

**A likely fix.** `Exporter::refusal` should end a session whose view defers withdrawals, if only one of the view's two indexes has come through a skip.
