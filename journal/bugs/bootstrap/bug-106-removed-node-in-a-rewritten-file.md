# Bug 106: a removed node was believed if a rewritten file named it

**How it showed.** n3 had been removed. The file was later rewritten without n4, but still had n3. While two nodes waited for a third after a loss of power,
n3 gave them a configuration of its own, and they took it.

**Cause.** The fix of [bug 38](bug-38-old-disk.md) took a configuration from any one node of a file that seemed newer than the disk. It also counted that node's hellos, which can keep others from founding.

**Fix.** Nothing is heard from such a guest but which nodes it takes for the members. That counts only once most of the file's other nodes report the same
list with the same stamp. A cluster that runs without this node, or waits only for it, always has so many.

**Test.** `a_removed_node_that_a_rewritten_file_names_is_not_believed` in `cluster/tests/faults/durability.rs` failed before the fix.

**Cost.** A node whose disk names no present member joins only if most of the other nodes in its file are members. Fresh nodes are sent the list of members as well. No message has changed its form.

**What a name cannot show.** If most of the file's other nodes are removed ones, and all lie alike, they are believed. That is the very file of `old_disk_never_joins`, where the
two names have been given out again and must be believed, and an empty disk believes any one of them. To tell the two apart would take a secret on every disk, drawn anew after each
removal. That came later, and is told below.

**Wrong guess.** To ask that the guests' hellos agree. A liar can repeat the stamp of the others, and send another text.

**A second reader** read the fix, and saw the test fail when one guest is believed. No way was found to close the rest while names can be given out again: in `old_disk_never_joins` the disk, the file
and the certificates are just those of two removed nodes that lie. A further cost is that the members must be running. Until enough are, such a node joins only if its disk is emptied.

**A second fix: the secret.** We had held that a secret on the disks was of no use, as an old disk lacks it. But the old disk can be the one that asks. Once removed nodes have left, the leader draws a secret, which goes through the log into the record.
The record keeps the last 1,024. With its list of members, a node sends the newest that the receiver's stamp says it has, and a guest counts only if that is right. A node that is added again learns them all, so names can still be given out again.

**Tests.** `nor_are_removed_nodes_that_are_most_of_that_file` was expected to fail and now passes, also with liars that know an earlier secret. `nodes_that_were_removed_and_added_again_are_believed` is its counterpart.

**Cost.** Two more entries and saves after a removal, or after the upgrade if the configuration was ever changed. The record on disk has format 4, and the older two are still read. The state has two fields more, the record and `Members` one, and there are two commands more.
A node whose disk names no present member must have that disk emptied if the cluster lacks its secret: after 1,024 more removals, or if it was founded from disks that never had it, by `cluster recover` or with more than one bad disk.

**A second reader** broke the secret in two ways. Each test failed before its mend.

- A secret that only one disk had saved was lost with the power, and that disk went on demanding it. Once its fellows were replaced it never joined, which was [bug 38](bug-38-old-disk.md) again.
  Now a second entry says that a majority has saved the secret, and until then the one before will do (`a_secret_that_no_majority_saved_keeps_no_node_out`).
- If the disks filled up while the removed node left, the secret's record was not saved, and a rollback of the removal was refused. Now neither a change nor a new node waits for a record that differs only in its secrets (`a_secret_that_no_disk_takes_holds_nothing_up`).

The record kept only 64 secrets, which 16 nodes use up by being replaced four times. And a node that disbelieved its guests did not say so.
`a_disk_that_has_missed_a_thousand_removals_is_still_shown_its_secret` and `a_node_that_disbelieves_its_guests_says_so` fail without those two changes.
By reading, no secret reaches the API, the history or a log, the file is its owner's alone, and removed nodes are out of the roster before one is drawn. No way was found for these entries to lose a confirmed configuration.
Three real nodes read the disks that the program had written in format 3, kept their changed configuration and a drain, and did so again from format 4. Format 2 has only its unit test.
The scenarios `power` and `maintenance`, and the tutorial, passed with the mends.

**A further reader** attacked the entry that says that a secret is saved, and found nothing. The leader restarted or the power failed in the moments after a removal, also with a disk lost or with all but one full.
No member was kept out (`no_fault_while_a_secret_is_drawn_and_saved_keeps_a_node_out`), and the removed node was not believed afterwards (`nor_does_it_leave_the_removed_node_believed`).
The first fails if a secret is demanded at once, and the second if it never is. By reading, the entry cannot vouch for the wrong secret, as a leader appends a command only once it has applied all earlier ones.

**Still open.** If `cluster recover` starts from disks that lack the secret, a disk that has it and names no present member must be emptied (`nor_does_a_secret_that_a_recovery_lost`, expected to fail).
The survivors then know no more than the removed node does, so nothing tells them from it: a node that was removed, and whose name is given out again after the recovery, has the same certificate and the same secrets as one that stays removed and lies.
To believe it would undo the second fix. A record that listed the removed names could spare all other names the secret, but that takes a new format on disk, and would not help where names are used again. We hold that the lesser harm: the log says what to do, and nothing is lost.

**Also still open.** The promise that a removed node's certificate stops working (S17) is not kept by a node whose disk is empty, or was last written before a majority was known to have saved the secret of that removal. `nor_does_an_empty_disk_believe_them` shows it, and is expected to fail.
No protocol can close that. Such a node has the same disk, file and authority as it would if the removal had never happened, and the removed nodes have all that they had then, so they can say just what they would have said.
And in that case it must join them. Keep removed nodes out of the files, and replace the authority if their keys may be in other hands.

**Looked at again,** with [bug 216](bug-216-refusal-is-no-absence.md). Neither part is mended. But members now call every node that they list, and a node that hears of a serving cluster founds none with removed ones. And if it has taken their configuration, [its own is kept](bug-213-survivor-is-overwritten.md).

**A third fix: the harm no longer spreads.** The misled node used to pass the forged record on, and the members took it from one of their own. So after a loss of power, one removed node's key
and one empty disk gave the whole cluster a configuration. Now a node takes no record, list of members or state that lacks its saved secret. It joins such a cluster only once two nodes of its own list are in it, as one bad disk misleads only one.
`a_node_that_a_removed_one_has_misled_…` and the case `misled_node_misleads_all` fail without that.
The cost: after a recovery that lost the secret, a disk that has it waits for a second node, and its log says so. A cluster of two has no second node, and is not protected.
A tester found that an old disk with a longer list then kept a cluster of two down (`old_secret_keeps_two_down`). So a cluster of two is believed unless another listed node is heard, and a forger who lists only two nodes still gets the second if no third is running. A listed node with a higher stamp that lacked the secret then kept the cluster down, which was [bug 375](bug-375-disbelieved-disk-keeps-all-down.md).

**Why the empty disk itself cannot be helped.** Take a file with n0 to n3, and an empty n0 that hears only n3. Either n3 was removed and lies, or n1 and n2 were replaced and n3 is the member that it says it is.
The file, the certificates and every message can be the same in both. In the second n0 must join, or one bad disk keeps the cluster down ([bug 222](bug-222-bad-disk-after-replacements.md)). To wait for more nodes only moves the same doubt to a longer history.
Only something that the operator renews after a removal can tell the two apart, which is the file or the authority.

**Not mended, but now an assumption.** [The cluster's id](../../cluster-identity.md) replaced the fix above. An honest removed node has an older record, and changes nothing. A stolen key is now a stated assumption, and can do more than it could.

**Mended again, for every disk that has saved the removal.** [A secret after each removal](../../secret-after-removal.md) is back, in a smaller form.
The test is `a_removed_node_gives_no_record_to_nodes_that_have_saved_its_removal`.

**A second reader** has since found that what is left [is a limit](../../checked-limits.md).
