# Bug 3115: a trip to 4833e38c and back forgot who had added or disabled a peer

**Mended.**

**Who found it.** A tester who followed others' leads.

**How it showed.** The next `config apply` removed a peer that `peer add` had made, and let up one that had been disabled long before.

**The cause.** That release drops the fields of the history that it does not know.

**The fix.** Such a hand-over is refused, as for [bug 3108](bug-3108-way-back-loses-the-history.md).

**The test.** `way_back_forgets_who_disabled_a_peer.py` now makes the trip to 0.3.0.
