# Bug 1142: empty files revived the old cluster after a restore

**Who found it.** A tester of the fixes of bugs 974 to 989.

**How it showed.** Four of five nodes formed the old cluster, and a change that it confirmed was lost.

**The cause.** A file that was empty, missing or in UTF-16 counted as one without an id, and each node took its disk's.

**The fix.** Such a node still starts and joins. But no generation is founded unless some voter has the id in its file, or a valid file without one.

**The test.** `disks_form_a_cluster_only_if_some_file_has_its_id`, and the case `blank_file_revives_the_old_cluster`.

**The cost.** A cluster that loses power and all its files waits until one is back.
