# Bug 1453: a rollback brought back old second addresses

**Who found it.** A tester of the operator's tools.

**How it showed.** No node listened on them, all checks stayed green, and the first path's failure then ended all sessions.

**The cause.** Only `address` was compared.

**The fix.** A node keeps its `second_address` unless it answers on the earlier one. `--confirm-within` refuses a change of it, as the manual says. A mistyped second address that is applied still shows only in the log and the metrics.

**The test.** The case `rollback_brings_old_second_addresses.py`.

**The cost.** Up to 1.5 s for such a rollback.
