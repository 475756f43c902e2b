# Bug 128: an outage of all links cost the last leader its service

**How it showed.** On virtual time, all links between nodes were cut for 0.25 to 1.5 s. At e0e26f4 the last leader was then taken out in about a third of the runs,
and with the fix of [bug 103](bug-103-cut-timed-afresh.md) up to five of nine nodes were. Trouble that most nodes share should take none out (I15).

**The cause.** A new leader counts silence from before its election. It is elected within milliseconds of the repair, and the others' next hellos can be 80 ms away.

**The fix.** A node without a leader notes when it last lacked working links to a quorum. As leader, it counts no silence from before then.

**The test.** `zones::an_outage_of_all_ways_between_zones_takes_no_node_out`, which fails without the fix. Of some 2,000 outages and pauses of all or most nodes,
one still cost a node: a deafness of a quarter of a second, with zones 16 ms apart. That run was not looked into.

**Cost.** A leader that died during such an outage is taken out 160 ms after its end, and not at once.
