# Bug 3110: the machines that nodes have left form a second cluster

**Mended for nodes that move by DNS, while DNS answers. Open otherwise.**

**Who found it.** A tester of upkeep.

**How it showed.** Three named nodes moved to other machines. When the old machines booted, they served the old configuration beside the real cluster, and every session was reset. With IP addresses, they took the members' places.

**The cause.** A node took its saved address whenever its name did not resolve to this machine, even if DNS named another. And a caller is admitted by its name, from any address.

**The fix.** The saved address counts only if DNS gives no usable answer, or gives that address. Otherwise the node waits a minute for its name, and exits.

**The test.** `a_node_waits_for_its_own_name_and_later_starts_without_dns`, and `moved_named_nodes_leave_a_second_cluster.py`.

**The cost.** A node that restarts while its resolver still has its former address waits for that to expire.

**What is left.** With `IP=1` the case still fails, and old machines that reach no DNS start too. A move draws no new secret and retires no name, so [the challenge](bug-348-new-authority-lets-a-rival-form.md) cannot tell them from members. Refusing a namesake while the present process is heard has not been tried.
