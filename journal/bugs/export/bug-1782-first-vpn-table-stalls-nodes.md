# Bug 1782: a long first VPN table got nodes taken out as stuck

**How it showed.** About 16 s after 1,440 PEs with RT-constrain had connected, export's steps grew from 30 ms to 1 or 2 s. Five or six nodes were taken out one after another, and the tables never finished.

**The cause** was the fix of [bug 1100](../restart/bug-1100-memberships-keep-end-of-rib-away.md). After 15 s a peer counts as slow. The check for its End-of-RIB then took the unsent rest of its table for a change of filter,
as that range has the filter that passes nothing. So each pull read all changes since the session began, which took 70% of the exporting thread and counted against no budget.

**The fix** has three parts.

| change | its own gain |
| --- | --- |
| A range whose filter passes nothing counts as unsent. | 1,440 PEs connect in 31.3 s, and no node is taken out (one run). With no peer counted as slow it was 30.7 s. |
| A page's index of targets says since when it covers old values, so the check reads no change. | A slow PE that changes a real filter no longer pays for churn. In the test, one pull read 160,152 entries for 40,000 missed changes. |
| Passing over pages counts as work, for a pull and for the exporter's step (`export/scans.rs`). | A step no longer grows with the crowd. In the test it read 28,000 pages for 20 peers that each add a target, and 224,000 for 160. |

To stop the old scan at a budget was rejected on paper: it finds nothing in bug 1100's case, so it would never end, and End-of-RIB would stay away again.

**Our own mistake.** With room for scans, a pull could spend it all on ranges that [wait for their target](../../withdrawal-order.md), and never reach the others. Those are now passed over.

**Left.** Withdrawing routes that have returned at another position reads the missed changes of each page that they left. That is counted, but one such step cannot be cut.

**The tests** count reads, not time: `export/tests/scans.rs`. Both fail on 4833e38c.
