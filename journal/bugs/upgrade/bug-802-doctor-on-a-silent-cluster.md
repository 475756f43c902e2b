# Bug 802: `doctor` on a silent cluster claimed the speaking one's address

**How it showed.** [The last check](../../last-check-of-0.2.md#after-the-last-fixes) ran `doctor` on a shadow with machines of its own. It found that a stranger answers for the service address,
and advised taking the address off that machine, which was a node of the speaking cluster.

**The cause.** `doctor` is older than hand-overs, and took every cluster to be the router. That hid something worse: it also tried a failover, so the shadow's nodes announced the service address,
and left it with one of themselves. The router would send peers' packets there until the speaking cluster announced it again. How long that took was not measured.

**The fix.** A node whose cluster does not speak looks for no stranger, and refuses to announce an address. `doctor` reports the failover as unproven.

**The test** is the case `upgrade_mistakes.py silent_doctor apart`, for a shadow and for a released cluster. It failed before the fix.
