# Bug 3140: a receipt came before the withdrawals

**Mended.**

**Who found it.** A tester of everyday operation.

**How it showed.** After a change to a policy that rejects everything, `wait --index` succeeded at once, while a stalled client held all 6,000 routes.

**The cause.** Export empties a peer's views once its last withdrawal is written. The receipt took empty views for a peer that had never held a route, and waited for offset 0.

**The fix.** The exception is gone: every peer must acknowledge all that was written for it.

**The test.** `bug_3140_a_receipt_waits_for_the_last_withdrawals`, and the case `receipt_comes_before_the_withdrawals.py`.

**The cost.** A dead peer that is sent only KEEPALIVEs delays a receipt until its hold time is over.
