# Bug 357: one old disk outranked four good ones, once a cluster had begun again from its file

**Who found it.** A tester of the operator's tools.

**How it showed.** Four disks of five had once been lost, and the cluster put right. After a later loss of power one node came back with a backup from before that. Its configuration came into force, and a disabled peer got a session. In one form nothing said so.

**The cause.** A first start counted its generations from 1, and founders take the highest number. The silence came from a rule for disks without a lineage, which also fitted any record that had never been changed.

**The fix.** A generation's number is at least the time of day at which its founder started. So it outranks what its founders never saw. A higher number is always safe, and a wrong clock costs only this. That rule now asks whether the file has a lineage.

**The test** is `one_disk_from_before_a_fresh_start_outranks_none_from_after_it`, the end of `the_release_without_lineages_…`, and the case `one_old_disk_outranks_all` in its three forms.

**The cost.** If a rival was ever founded, and its disks meet the real ones at a founding, the later of the two now wins. The other's record is kept, and `show cluster` names it. No format changes.

**What is left.** A tester made the clocks an hour fast at the first founding, and the old disk won again, though `show cluster` said so (`fast_clock_revives_an_old_disk`, which is expected to fail). Founders could go by how many disks share a lineage. That was not tried.
