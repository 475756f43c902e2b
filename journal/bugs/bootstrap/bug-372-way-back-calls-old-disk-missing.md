# Bug 372: after a return to the earlier release, `Missing` advised a configuration that was 22 changes behind

**Who found it.** A tester of the operator's tools.

**How it showed.** A node was off while the cluster went back to the earlier release, made more changes than the history keeps, and was upgraded again. `show cluster` then advised applying that node's old configuration.

**The cause.** The earlier release drops the lineage, so the cluster's record was a stranger to the node's. Only a disk without a lineage was excused for that.

**The fix.** A lineage that begins late says at which version. A record from before that is judged by its numbers.

**The test** is in `the_release_without_lineages_reads_our_records_and_we_read_its`. The case `way_back_calls_old_disk_missing` needs the earlier program in `OLD_STRATUS`, and so is not in the list.

**The cost.** Such a record is kept with only a warning, even if it does have changes that the cluster lacks.
