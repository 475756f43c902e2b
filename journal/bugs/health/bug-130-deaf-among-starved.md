# Bug 130: among starved nodes, a deaf one was kept for up to 19 s

**How it showed.** On virtual time, most nodes ran for a tenth of the time, and another then received nothing. It kept its sessions, without a lease, for 10 to 19 s.
A dead one was out after 4 to 6 s. e0e26f4 was no quicker.

**The cause.** The others still heard it, so it was left to the rule for links. Among starved nodes that waits 3.6 s, on a clock that stands still while the leader does.

**The fix.** A node that has not answered for 0.8 s, and says that it hears most others no better, counts as dead. The holder of a last copy does not.
Where nodes keep up, the rule for links still comes first.

**The tests.** `detection::a_deaf_node_among_throttled_ones_is_out_as_soon_as_a_dead_one`, which fails without the fix, and two rows of the detector's `deaths`.
In 960 runs it was out after 4 s, and 6.6 s at most, and no other node was.

**Cost.** `show cluster` then calls that node silent.

**A second reader** saw the story and the table fail without the fix, and found a hole. Each deaf node was asked alone whether it held a last copy. So two that shared a slot's last copies went together,
without the 10 s that P8 gives to the last. Now those that are missing already count too. `deaf_nodes_that_share_the_last_copies`, a table of the detector, fails without that. The 960 runs were not repeated.

**A second reader** of that change found that it asked whether *any* slot had all its copies missing. So while one slot waited for a lost node, every deaf node was left to the rule for links again.
Now only its own slots count. A third row of that table fails without this. It was not run as a story.

A third reader found no hole in that: a deaf node is still spared for each slot of which it is the last copy that is not missing. This was by reading, and by running the table.
