# Bug 19: two generations held leases

**How it showed.** In a test, all other nodes restarted while a removed one drained. It kept its lease for up to 1.2 s beside the new generation.

**Cause.** Founders did not wait for old leases if all configured nodes were fresh. But a node that is no longer configured can hold one. So could a
node whose addition no disk had saved.

**Fix.** The record says whether its generation has removed a node, and founders then always wait. A new node is admitted only once a majority has
saved a record that names it.

**Test.** `a_new_generation_outwaits_the_lease_of_a_node_that_is_being_removed` and
`a_node_whose_addition_no_disk_has_holds_no_lease_in_the_next_generation` in `cluster/tests/faults/durability.rs`.

**Cost.** The first founding after a removal takes 2 s longer. The record has one more field. A node that was added while the disks filled joins only
when they are freed.

**Wrong guesses.** Always waiting is simpler, but costs every start 2 s for nothing.

**A second reader** read the fix for removals that no disk has saved, and found nothing: the founders then go by the old list, and wait for the node that it names.

**A second reader** restarted the other nodes at six moments of a removal, also with most of their disks full (`no_lease_overlaps_a_restart_of_the_others_at_any_moment_of_a_removal`). No leases overlapped.
