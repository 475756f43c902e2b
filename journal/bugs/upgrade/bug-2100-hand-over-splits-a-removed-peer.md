# Bug 2100: a removed peer gets a second slot after a hand-over

**How it showed.** A peer was held down, removed, handed over, and configured again. It was shown as idle and could connect at once, and `peer clear` found nothing.
The next hand-over, within the hold-down's time, then ended its session with a Cease (P7). A closing session was lost from `show peer` in the same way, and `show summary` was incomplete until it had ended.

**Cause.** A shadow's [table of slots](../../placement-by-group.md) had only the configured addresses. The hold-down went to the hashed slot, as a stranger's would, and the address got another when it was admitted.
The next hand-over took the hold-downs of all slots, and gave each to the slot of its address.

**Fix.** Before a shadow adopts anything of an address that its table lacks, the log adds that address with its hashed slot (`Change::KeepSlots`). No slot changes by that, so nothing waits for the new map.
It costs the pause one commit, and only if there is such a peer. Dropping those hold-downs instead would have left the closing sessions with two owners.

**The test.** `testing/cases/hand_over_splits_a_removed_peer.py`.
