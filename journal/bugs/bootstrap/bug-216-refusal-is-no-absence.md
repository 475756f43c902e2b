# Bugs 216, 217 and 219: a rival was founded beside a cluster that could be reached

**Who found it.** A tester of disks and recovery.

**How it showed.** Five new nodes were started before they were added (216), the first three of seven were restored from old copies (217), or two replaced machines were wiped and booted (219). They founded a second cluster, which reset every session.

**The cause.** Founders heeded only hellos, and nodes whose lists differ refuse to link, so a refusal counted as absence. In 219 nobody called anybody. An error even advised starting the new nodes.

**The fix.** After a refusal the two nodes tell each other their standing: whether they serve, and their stamp (`safety/refusals.rs`). A node is no founder if it has heard of a serving cluster or a better record.
That word counts only with an HMAC of the founder's newest secret, or from two nodes of its own list, so a removed node holds nobody. It stands while the node waits, as the cluster may only be rebooting.
A new process listens for 2 s first, and again when it begins to hear other nodes, as its port may have come up late. The history names the last 64 removed nodes, and every node calls them once a second.

**The test.** `cluster/tests/faults/rivals.rs`, the three cases, and the two `*_holds_nobody`. The liar of `removed_node_holds_nobody` speaks the new frames, and the case now fails unless it is understood.
The model of lists finds 216 in one step when a refusal is absence, and 219 in three when nobody calls former nodes.

**The cost.** A cluster whose nodes all start at once forms 2 s later. That wait is the dialer's (`Setup::called_within`). The older fault tests and the simulator make their connections at once and wait for none, so they keep their limits and seeds, and do not measure it.
A refused or removed node learns whether the other serves, and if not, its stamp. `Hello` has a field more.

**Wrong guesses.** A trial made every founding wait, also among processes that had long been listening, and drew a secret at each first start. Three seeded tests of random loss failed with it. Two are expected failures of open bugs, whose seeds stop showing
the bug after either change. The third, `a_stall_where_all_links_lose_a_tenth_…`, takes a node out at seed 8 only after both. That is the chance of those open bugs, so it passes by its seeds. Without the two changes all pass as they were.
Our own first try listened only from the start of the process (`also_if_their_ports_come_up_late`).

**What is left.** Two clusters that formed while cut off never merge. A copy of a disk that was taken in the moment between a removal and its secret ignores callers. Nodes that were removed before this release are not called.

**A tester** broke the first fix twice. A survivor that only refused and waited could not be named to `cluster recover`, so two with different lists barred each other (`a_survivor_that_refuses_the_other_…`).
The mend of that first gave up nodes of another release too (`a_node_of_another_release_…`). And a node that knew of its removal held a start from empty disks (`a_node_that_knows_of_its_removal_…`). One that does not know still does, as it looks just like the last holder of the configuration.
