# Bug 357: one old disk outranks four good ones, once a cluster has begun again from its file

**Who found it.** A tester of the operator's tools.

**How it showed.** Four disks of five had once been lost, and the cluster put right. After a later loss of power one node came back with a backup from before that. Its configuration came into force, and a disabled peer got a session. In one form nothing said so.

**The cause.** A first start counts its generations from 1, and founders take the highest number. The silence came from a rule for disks without a lineage, which also fitted any record that had never been changed.

**The fix** is only of the silence. That rule now asks whether the file has a lineage, so `show cluster` names the command that puts the change back. Until that is run, the old configuration is in force.

**The test** of that is the end of `the_release_without_lineages_…`. `one_disk_from_before_a_fresh_start_outranks_none_from_after_it` and the case `one_old_disk_outranks_all` are expected to fail.

**The cost.** None.

**Wrong guesses.** We made a generation's number at least the time of day, and the case passed in all its forms. But a tester showed that the disk of a spare that had been tried later then outranked a long-running cluster, or kept it down
(`tried_spare_outranks_the_cluster`). And clocks that were once fast brought the old bug back. That is no better, so it was undone.

**Left to try.** No order of stamps can be right for both. Founders could first set aside a record whose lineage is a stranger to that of most disks, and rank only the rest.
