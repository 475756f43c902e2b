# Bug 1119: a reconnection forgets that BFD was up

Open. Its fix was undone.

**Who found it.** A tester.

**How it showed.** A peer that died between its return and its next BFD packet was not found dead (`reconnection_forgets_that_bfd_was_up.py`). Only the hold timer is left.

**The cause.** The new session begins in Down.

**The fix that was tried** inherited BFD that has the C bit ([the patch](../../experiments/inherit-bfd.patch)), and the case passed. It caused [bug 1210](bug-1210-inherited-bfd-closes-a-returning-peer.md).
That takes one ordinary restart, while this bug takes a restart and then a death within one BFD interval.

**What may work.** Inherit only the deadline, and let any packet of the peer's cancel it.
