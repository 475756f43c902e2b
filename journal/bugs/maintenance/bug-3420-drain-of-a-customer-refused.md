# Bug 3420: the drain of an eBGP customer was refused

**Mended.** No release had it: it came with the fix of [bug 3152](bug-3152-drain-ends-the-session.md).

**Who found it.** A tester of the fixes.

**How it showed.** A customer with `max_prefixes = 1000` announced one prefix and was sent 1,500. `peer drain` refused, and advised raising the limit. Three of the examples have such a group.

**The cause.** Every route that the drained peer is sent counted as a backup that it might announce, also for an eBGP peer. Such a peer is sent no LOCAL_PREF, and a customer does not announce a full table to its provider.

**The fix.** Only iBGP peers' limits are checked beforehand.

**The test.** `bug_3420_*` in `rib`, and the case `drain_of_a_customer_is_refused.py`.

**The cost.** An eBGP peer that honours `graceful-shutdown`, and then passes its limit, is closed. The command then fails and gives no all-clear.
