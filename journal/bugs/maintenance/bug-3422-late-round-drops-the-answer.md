# Bug 3422: with lagging clients, a drain threw a finished answer away

**Mended.** No release had it: it came with [the new check of a drain](../../drain-all-clear.md).

**Who found it.** A tester of the fixes.

**How it showed.** Clients lagged under moving MACs, and the PE had routes without an alternative. A drain that 0.3.0 ended in 28 s took 40 s, or failed at its limit of 50 s.

**The cause.** Each wait for backup paths was followed by another receipt, even if none had come. If that receipt was late, the complete answer of the round before was dropped.

**The fix.** Another receipt is awaited only if a listed route has gained an alternative. If it is late, the earlier receipt is returned, with the routes that were listed then or lack an alternative now.

**The test.** `bug_3422_*` in the API's tests, and the case `end_of_rib_while_macs_move.py` with `MACS=400 BURST=8 STEPS=drain`.

**The cost.** A round that finds backups reads the Adj-RIBs-In once more. One that finds none reads less than before.
