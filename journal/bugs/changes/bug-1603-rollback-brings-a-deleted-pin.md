# Bug 1603: a rollback brought back a deleted pin

**Who found it.** A tester of the operator's tools.

**How it showed.** After a move to another site, the operator deleted the pin of the gateway. A rollback to a version of the backup brought it back, and all sessions ended.

**The cause.** The fix of bug 1531 copied the present pins of the gateways that a moved node keeps, but not the absence of one.

**The fix.** Such a gateway is pinned exactly as it now is.

**The test.** `a_kept_gateway_gets_no_pin_back`, and the case `rollback_brings_a_deleted_pin.py`.

**The cost.** A rollback across a move does not restore such a pin if it was deleted by mistake. `config apply` does.
