# Bug 347: machines whose names had passed to others founded a rival

**Who found it.** A tester of the operator's tools.

**How it showed.** Three nodes moved to new addresses, by `node remove` and `node add` under the same names. The old machines booted with empty disks, and founded a second cluster.

**The cause.** A removed node was no longer called once its name was configured again. And a call would not have counted: the caller said that it admits that name, and a hello from the old fellow of the caller's name wiped its word.

**The fix.** The history keeps every address that a name has left, also by `config apply`. A serving member tells the machine there that it does not admit it, and takes nothing from its answer. A hello from a node without a leader does not wipe a fresh word that its name serves.

**The test** is `and_the_address_that_a_name_has_left`, `a_member_is_heard_although_a_fellow_has_its_name`, and the case `moved_nodes_found_a_rival`.

**The cost.** A node that was refused by a cluster which then reboots can wait 3 s longer.

**What is left.** Such namesakes are held only while the cluster serves. Otherwise the machine at an old address could be a member whose file is out of date, and without which no cluster can form.

**Wrong guesses.** That calling the old addresses would be enough.

A tester showed what is left: when old and new machines boot together, the rival forms every time (`namesakes_boot_with_the_cluster`, which is expected to fail).
And a change under protocol 6 drops the list of former nodes (`way_back_forgets_removed_nodes`, which needs the earlier program). It could be rebuilt from the history's texts, as far as those go back. That was not tried.
