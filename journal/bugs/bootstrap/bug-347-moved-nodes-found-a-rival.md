# Bug 347: machines whose names had passed to others founded a rival

**Who found it.** A tester of the operator's tools.

**How it showed.** Three nodes moved to new addresses, by `node remove` and `node add` under the same names. The old machines booted with empty disks, and founded a second cluster.

**The cause.** A removed node was no longer called once its name was configured again. And a call would not have counted: the caller said that it admits that name, and a hello from the old fellow of the caller's name wiped its word.

**The fix.** The history keeps every address that a name has left, also by `config apply`. A serving member tells the machine there that it does not admit it, and takes nothing from its answer. A hello from a node without a leader does not wipe a fresh word that its name serves.

**The test** is `and_the_address_that_a_name_has_left`, `a_member_is_heard_although_a_fellow_has_its_name`, and the case `moved_nodes_found_a_rival`.

**The cost.** A node that was refused by a cluster which then reboots can wait 3 s longer.

**Wrong guesses.** That calling the old addresses would be enough. And that namesakes can be held only while the cluster serves, as the machine at an old address could be a member whose file is out of date.

**A second fix.** When old and new machines booted together, the rival formed every time. A standing now names its process. A notice with a better record holds the receiver unless it is linked with that very process, as a member soon is
(`and_so_do_machines_whose_names_have_passed_…`, and the case `namesakes_boot_with_the_cluster`).

**A third.** A change under protocol 6 dropped the list of former nodes. A history that is not marked as having all of them is now completed from its earlier texts
(`also_after_an_earlier_release_…`, and the case `way_back_forgets_removed_nodes`, which needs the earlier program).

**What is left.** Those texts go back 20 versions, or 4 MiB. A node that was removed before that, and then dropped by the earlier release, is on no disk any more.
`even_if_no_text_that_is_kept_names_them` shows that, and is expected to fail. The earlier release writes only what it knows, so this needs a new mechanism: a file of former nodes beside the record, which members pass to each other.

**Since then.** The cluster's id keeps empty disks from forming a cluster. Images that nobody calls are in the position of those of bug 348, so [its attempt](bug-348-new-authority-lets-a-rival-form.md#images-that-no-member-reaches) was one at this bug too, and its case shows both.

**A second reader** has since found that what is left [is a limit](../../checked-limits.md).
