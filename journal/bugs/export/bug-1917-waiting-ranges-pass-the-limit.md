# Bug 1917: ranges that deferred withdrawals passed a peer's limit

**Found** by a tester's reading, before any release.

**How it showed.** Routes moved in every other stretch of a table. A slow peer with a limit of 16 ranges came to 51, against 14 without the withdrawals. Every copy of the session pins each range.

**The cause.** The pages with withdrawals went to the [target](../../withdrawal-order.md) and waited there, and those between them went to the present. Coalescing could join neither kind with the other.

**The fix.** At the limit, all pages go to the target. The peer then had 17 ranges.

**What it leaves.** Coalescing joins only ranges that have missed few changes. With a third of the staying routes changing before each step, the peer had 144 ranges, against 192 before. No run without withdrawals was made of that.

**The test.** `ranges_that_wait_keep_to_the_limit`.
