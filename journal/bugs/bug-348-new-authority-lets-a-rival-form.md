# Bug 348: after a change of authority, former or restored nodes could found a rival

**Who found it.** A tester of the operator's tools.

**How it showed.** The stories of bugs 217 and 219, with the certificate authority replaced in between. Two clusters answered for one address, and a client's session was reset. No link was cut.

**The cause.** Nodes tell each other their standing only after mutual TLS. A call that failed for its certificate counted as absence.

**The fix.** A running node that sees its certificate replaced by one of another authority keeps the old one, with its key, in its data folder (`links/retired.rs`). When a call fails for a certificate, it gives notice under the old one.
It makes no link that way, takes no call, and believes no answer. So a thief of the old authority gains nothing, and a stranger still holds nobody. The procedure is the same as before.

**The test.** `a_key_is_kept_only_once_…`, `a_machine_that_trusts_only_an_earlier_authority_…`, and the case `new_authority_lets_a_rival_form`, also with `restored`.

**The cost.** A thread that reads the certificate once a second, and a key that is no longer in use in the data folder. Whoever answers at such an address under the old authority learns what a removed node does.

**What is left.** It takes a member that ran while its certificate was replaced, and has kept its disk. Once there is none, no member has anything that the old machine could tell from a stranger's word.
The case's form `stopped` shows that, and is expected to fail.

No mend is possible within the promises. The old machine trusts only the old authority, and a stranger must hold nobody, so a member needs something that was signed under that. A stopped node cannot see its files go,
so it must have put that aside while the key was in use. Its data folder is the only place where it may write, and is backed up. A copy of the key there lets any backup join the cluster.
A second key that may only give notice is a new mechanism, which the old machines would have to know, and any backup could keep a first start from happening with it.
So the procedure now says to install first and restart afterwards, and how to write the file for a node that is down. The case with `stopped by_hand` shows that this works.

**A second fix.** A change that was given up left the key in use in that file. A node now deletes a kept certificate that is installed again (`and_only_until_it_is_in_use_again`).

**Wrong guesses.** That the members must give up the old key, when they need only give up trusting it. To sign the new authority with the old would need the old one's key, and would change the procedure.

**Closed** by [the cluster's id](../cluster-identity.md), which replaced the fix above. Empty disks form no cluster. Images of former nodes that no member reaches are a stated assumption. The test is `former_nodes_wait_with_empty_disks_and_with_images_if_they_are_called`.

## Images that no member reaches

A second reader pointed out that such images still share the peers' segment with the cluster, which announces its ingress addresses there four times a second.

**The fix.** Under `link` steering, every starting node listens for that until it is in a cluster, as [a new one](bug-993-forgotten-shadow.md) did already. It is no founder until 10 s after the last announcement from a MAC that no hello has named. It may still join.
The innocent situations are these:

- Its own cluster announces, and then loses its majority. A hello has named that MAC, or does when that node is back. A node without a lease announces nothing, so any other wait ends.
- It is a shadow, or has handed its sessions over. That is judged by the newest record that it has heard of, and not by its own disk.
- Its file is a draft with another cluster's address. An address counts only if the saved configuration has it too.

**The test.** The case `images_form_a_second_cluster.py`. Before, two clusters served, and the client's session was reset. With `HOW=own`, two nodes of three restart beside the third: nine such restarts took 3.2 to 4.7 s before, and 3.4 to 4.6 s after.

**The cost.** A packet socket until the node has joined. Whoever announces the service address keeps the cluster down after a loss of power, but such a host takes the peers' packets anyway.
If the images form first, it is the real cluster that waits, and says for which MAC (`HOW=first`).

**What is left.** Images that boot at the same time as the cluster, or on another segment, hear nothing that a cluster's own cold start would not (`HOW=together`, which is expected to fail). Nothing on their disks or links differs from that start, which must succeed.
Under `routed` steering only a ping could tell, and its answer does not say whether the node's own cluster has sent it. Every restart of a majority would then wait 10 s longer, so that was not done.
