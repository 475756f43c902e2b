# Bug 1916: a quarantined path held all of a slow client's VPN withdrawals back

**Found** by a tester's reading, before any release.

**How it showed.** A client was in a round towards a [target](../../withdrawal-order.md) when a peer was quarantined. It never became up to date, although that peer's routes had been withdrawn.

**The cause.** A page with a quarantined path waits until that has been replaced. As of a fixed target it never is, and all other ranges waited for that page.

**The fix.** Such a page takes the present as its target. If that does not help, it goes to the present with its withdrawals.

**The test.** `a_quarantined_path_at_the_target_holds_no_withdrawal_back`.
