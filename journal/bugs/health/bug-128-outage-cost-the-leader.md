# Bug 128: an outage of all links cost the last leader its service

**How it showed.** On virtual time, all links between nodes were cut for 0.25 to 1.5 s. At e0e26f4 the last leader was then taken out in about a third of the runs,
and with the fix of [bug 103](bug-103-cut-timed-afresh.md) up to five of nine nodes were. Trouble that most nodes share should take none out (I15).

**The cause.** A new leader counts silence from before its election. It is elected within milliseconds of the repair, and the others' next hellos can be 80 ms away.

A leader that outlasted a short outage did the same, now and then: the first answers gave it a quorum while the last were still on their way.

**The fix.** A node without a leader notes when it last lacked working links to a quorum. As leader, it counts no silence from before then.
And a leader whose quorum has been silent takes nobody out for 0.2 s more, in which old complaints end. If the silences keep coming, it waits 0.8 s at most.

**The tests.** `an_outage_of_all_ways_between_zones_takes_no_node_out` and `a_short_outage_of_most_nodes_takes_none_out` in `zones`. Each fails without its part of the fix.
Of 2,592 short outages of most nodes, 12 cost a node with the first part alone, and none with both.

**Cost.** A leader that died during such an outage is taken out 160 ms after its end, and not at once. Where the quorum needs a throttled node, a death typically takes 1 s to remedy
where it took 0.5. The longest times are as they were.

**A second reader** read both parts, with the last changes for bugs 103 and 130, and ran their tests. Nothing was found. The fixes were not taken out again.

**A wrong guess.** That one hello is enough for old complaints to end. A node's word that it was deaf takes a second one.
