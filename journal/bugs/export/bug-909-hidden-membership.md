# Bug 909: one PE's hidden membership took another's away

**Who found it.** A tester of the documented caveats.

**How it showed.** Two PEs wanted one target. The better path had NO_ADVERTISE, or the core's export policy rejected it. The core was sent a withdrawal, and the other PE lost its VPN (`hidden_membership_takes_anothers_away.py`).

**The cause.** Memberships were exported like routes, by their best path alone. But a membership stands for all who sent it.

**The fix.** Each distinct set of export rules that is sent memberships has a ranking of its own in the decision, as a location has. That is its location's ranking, unless it may not be sent the best path. It then holds the best path that it may be sent.
So no membership path counts as outranked, and those export policies are part of the import fingerprint.

**The test.** The search of [bug 906](../igp/bug-906-igp-change-forgets-accept-own.md), with two groups that reject different communities.

**The cost.** A change of such a group's export policy reads all shards again. With ADD-PATH, a group whose best path is hidden is sent only one other.

| other option | why not |
| --- | --- |
| Rank memberships by how many groups they may go to | With two groups whose policies differ, one still loses. |
| Put every path in the decision | A membership has up to 4,096 paths. |
| Apply no export policy to memberships | The manual promises that it applies. |
