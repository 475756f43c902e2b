# Bug 1550: a replaced passive peer was dialled late

**Who found it.** A tester of the last fixes.

**How it showed.** An `on_link` peer that returned with a new MAC was dialled after 60 s, not 5.

**The cause.** A further fix of bug 285 asked a silent peer only from the link-local alias, which such a peer ignores, and its wait doubled without a cap.

**The fix.** That fix is [undone](../../../experiments/alias-for-silent-peers.patch).

**The test.** The case `replaced_passive_peer_is_dialled_late.py`.

**The cost.** Bug 285 is as it was.
