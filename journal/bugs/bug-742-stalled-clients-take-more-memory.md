# Bug 742: stalled clients are closed on a budget that carried them in 0.1

Open. In `drain_closes_slow_readers.py` four nodes have 256 MiB, and routes take 45% of their share. Clients, each with an export policy of its own, connect 20 ms apart, and stop reading in their first table.

| program | clients | closed |
| --- | --- | --- |
| f675947c | 260 | 0 |
| ff4447b3 | 260 | 173, 20 |
| | 210 | 105, 60 |
| | 170 | 108, 0 |

They get a Cease, and the log says that what they had not read took too much memory. That is the documented remedy, and the limit is the same as before: here a third of the share, of which f675947c used 26%.

**The cause** is not known. The number that are closed does not follow the number of clients, so we suspect a passing peak, such as large first offers, rather than a fixed cost for each. Nothing was tried.

**Test.** The case is listed as open. It no longer gets as far as the drain of [bug 393](bug-393-drain-closes-slow-readers.md), whose two Rust tests remain. In the one run that did, the drain was accepted and ended no session.
