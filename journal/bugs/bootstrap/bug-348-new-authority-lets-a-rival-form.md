# Bug 348: after a change of authority, former or restored nodes could found a rival

**Who found it.** A tester of the operator's tools.

**How it showed.** The stories of bugs 217 and 219, with the certificate authority replaced in between. Two clusters answered for one address, and a client's session was reset. No link was cut.

**The cause.** Nodes tell each other their standing only after mutual TLS. A call that failed for its certificate counted as absence.

**The fix.** A running node that sees its certificate replaced by one of another authority keeps the old one, with its key, in its data folder (`links/retired.rs`). When a call fails for a certificate, it gives notice under the old one.
It makes no link that way, takes no call, and believes no answer. So a thief of the old authority gains nothing, and a stranger still holds nobody. The procedure is the same as before.

**The test.** `a_key_is_kept_only_once_…`, `a_machine_that_trusts_only_an_earlier_authority_…`, and the case `new_authority_lets_a_rival_form`, also with `restored`.

**The cost.** A thread that reads the certificate once a second, and a key that is no longer in use in the data folder. Whoever answers at such an address under the old authority learns what a removed node does.

**What is left.** It takes a member that ran while its certificate was replaced, and has kept its disk. Once there is none, no member has anything that the old machine could tell from a stranger's word.
The case's form `stopped` showed that.

No mend is possible within the promises. The old machine trusts only the old authority, and a stranger must hold nobody, so a member needs something that was signed under that. A stopped node cannot see its files go,
so it must have put that aside while the key was in use. Its data folder is the only place where it may write, and is backed up. A copy of the key there lets any backup join the cluster.
A second key that may only give notice is a new mechanism, which the old machines would have to know, and any backup could keep a first start from happening with it.
So the procedure now says to install first and restart afterwards, and how to write the file for a node that is down. The case with `stopped by_hand` shows that this works.

**A second fix.** A change that was given up left the key in use in that file. A node now deletes a kept certificate that is installed again (`and_only_until_it_is_in_use_again`).

**Wrong guesses.** That the members must give up the old key, when they need only give up trusting it. To sign the new authority with the old would need the old one's key, and would change the procedure.

**Closed** by [the cluster's id](../../cluster-identity.md), which replaced the fix above. Empty disks form no cluster. Images of former nodes that no member reaches are a stated assumption. The test is `former_nodes_wait_with_empty_disks_and_with_images_if_they_are_called`.

## Images that no member reaches

A second reader pointed out that such images still share the peers' segment with the cluster, which announces its ingress addresses there four times a second.

**The attempt.** With [this patch](../../../experiments/listen-before-founding.patch), every starting node listens for that under `link` steering, as [a new one](../upgrade/bug-993-forgotten-shadow.md) does. It is no founder until 10 s after the last announcement from a MAC that no hello has named.
A shadow, a released cluster and an address that only a draft has are excused. In `images_form_a_second_cluster.py`, two clusters served without it and one with it, also with `HOW=first`.
Nine restarts of a majority beside a living node (`HOW=own`) took 3.2 to 4.7 s without it, and 3.4 to 4.6 s with it.

**Why it was undone.** It let other hosts keep a sound cluster down after a loss of power, which is worse than this bug.

- Announcements in another VLAN did so for good ([bug 1670](bug-1670-other-vlan-keeps-the-cluster-down.md)). That was mended, but any host on the segment can send the same, and nothing proves who has sent an announcement.
- Images that had formed first kept the real cluster waiting, and served their old configuration. The older case `wrong_disks.py rival_stops` no longer ran either.
- Its message hid the true reasons why a node waits ([bug 1671](bug-1671-waiting-node-blames-its-own-cluster.md)).
- It missed images that boot together with the cluster (`HOW=together`), or whose port gets its carrier late ([bug 1672](bug-1672-images-form-before-their-port-is-up.md)). Under `routed` steering it did nothing.

## A signed notice on the segment

**The fix.** Under `link` steering, every node broadcasts the label of its last [secret](../../secret-after-removal.md) on the peers' segment four times a second, with a nonce and its voters. A member of another generation that has a leader and a later
secret, and [lacks most of those voters](bug-1932-clone-ends-the-cluster.md), answers, with a MAC under the asker's secret (`safety/challenge.rs`). The asker then ends its generation, and founds none for ten minutes, unless it gets a later record. `cluster create` now draws a first secret.

Unlike the attempt above, only proof holds a node, and nobody waits for silence.

| who | why it cannot keep the real cluster down |
| --- | --- |
| a stranger, in any VLAN (bug 1670) | It has no secret. |
| a removed node, or images that have formed first | They lack the last secret. From a removal until that is saved, the cluster does not ask. |
| the cluster itself, towards a member that lags | The question's tag shows it the same generation, and a node without a leader answers nothing. |
| a copy of the cluster with another service address | The MAC covers the lowest service address. |

**The test.** Those of `challenge.rs`, and the case's three forms. The cases of bugs 216, 1670 and 1671 pass.

**The cost.** A thread, and four broadcasts a second from each node. Whoever has a current backup and a port on the peers' segment can end the cluster's generation; such a host could already take the service address by ARP.
If a full copy of the cluster runs beside it on the same address, and most of the nodes are removed from the copy, the copy is the one that survives.

**What is left.** Images have just what a cold start has under `routed` steering, and while the real cluster is down. So have those of a cluster that was created without a secret, from before its first removal,
those from the moments of a removal, and those at least half of whose voters are still members by name. An image of an earlier release asks nothing. A port that forwards late is [bug 1672](bug-1672-images-form-before-their-port-is-up.md).

**A second reader** has since found that what is left [is a limit in part](../../checked-limits.md).
