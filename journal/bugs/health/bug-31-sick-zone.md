# Bug 31: a sick zone left too slowly, and took healthy nodes with it

**How it showed.** On 16 nodes, a zone that lost its large packets ended 26 of 48 sessions. For one bad way between two zones, nodes of both were taken out.
A zone that could not receive held all routes up for 2.7 s (`zone_leaves_too_slowly`, `link_between_zones`, `FAULT=deaf sick_zone`).

**The causes.**

- Faulty links were treated like busy workers: one removal a second, and 2 s later if there were three.
- The leader saw only the links that happened to carry something large, so each removal was chosen from another part of the picture.
- A node that hears no heartbeat sends no answer. So of a deaf zone the leader saw only its own links, and blamed itself.

**The fix.**

- A mark on the log's connection that is unanswered for 0.3 s is reported as *late*. That takes no node out. But while any link is late, stalled or
  unanswered, the heartbeats ask all nodes to probe all their links at full size. So the picture is whole before the first remedy is due.
- Each datagram says for how long its sender has heard nothing from its receiver, which passes that complaint on to the leader.
- The blame is chosen as before, by the count of faulty links. But a node is cleared if all its faults end at nodes that go anyway, and the side that has
  all copies of a slot is spared if the other will do.
- Once one remedy is due, all nodes whose faults load cannot explain go in one entry. So do lossy nodes. Stuck, lagging and slow nodes, and those that
  only leave a worker waiting, still go one at a time.

**The tests.** The three in the cluster's `zones`, for each zone of 6, 7, 9, 12 and 16 nodes, all of which fail on the old code; and the detector's table
`links_between_zones`. One row of the old table, which had two lossy nodes go one at a time, now has them go together.

In the lab the leader's zone of 16 nodes was out after 2.5 s, and a deaf one of six held a change up for 0.8 s.

**Cost.** While a link is in doubt, each node sends each other 10 KiB a second, to four at a time. A late link also ends `settled`.
A datagram has one more duration, a heartbeat one more flag, and an answer two more kinds of fault.

**A second reader** broke a zone in some 450 random ways on virtual time: 3 to 16 nodes in 2 to 4 zones, each direction, with a dead node, a second death,
or two recent changes of leader. Two faults took twice the promised 0.5 s:

- A deaf zone that had the leader took 0.66 to 0.79 s, as the next leader timed the fault afresh. It now counts the time for which a node has already been deaf
  to it, less one hello for the others' reports. And a deaf node gets no turn in the election.
- A zone of three or more that nobody heard took 1 s, since so many silent nodes were taken to be starved. Nodes that are just those of one zone now get
  the 80 ms more that two nodes get. The cost is that such a zone is taken out for an outage of 0.25 to 1 s, which it used to sit out.

`zones::a_zone_that_cannot_receive_leaves_together_within_half_a_second` and `a_zone_that_nobody_hears_leaves_within_half_a_second` show them.
The second fails if a zone gets no less time than any three nodes, as another reader has seen.

The same reader starved five of seven nodes at once, as `starved --nodes 7` does. Three to five were taken out for their links, two at a time, in each of five runs.
The old code took none out in four. So no fault of a link counts as proven while most nodes have lately waited `dead_after_ms` for a processor, and
nodes then go one at a time, and 2 s later. Without those 2 s, one or two still went in each of three runs. Rows of `links_between_zones` show both rules.

**Under `routed`** a deaf zone was taken out in time, but could not hear of it. It drew peers' packets until its leases ended, and in the lab a change waited 1.1 to 1.6 s.
Now each node in another rack sends it one last signed probe, across the spine, which says that its tenure has ended. It then withdraws: after 0.35 to 0.44 s in `a_deaf_zone_withdraws_within_half_a_second`,
and in the lab a change waited 0.4 to 0.5 s. That is a new kind of probe. A node that withdrew merely for hearing nobody would have all routes flap in a short outage of the nodes' network.

A second reader cut one node, or a rack, of three to seven off in the simulator, in each direction and in both. In 287 of 288 runs it had withdrawn after 0.45 s.
In the other the old leader was in the rack, and renewed both its nodes' leases just after the probe, so that it took 1.5 s, as before. That was left: since the next lease undoes the probe, a false one can do no lasting harm.
The probe names the tenure that has ended, and cannot be used again (`a_recorded_dismissal_means_nothing_in_a_later_tenure`).

**What is left.** A zone that gets no probes either, though BFD passes, still waits for its leases to end.
Far zones became [bug 103](bug-103-cut-timed-afresh.md). A silent zone beside one more silent node still takes 1 s.
Once, when both nodes of a zone of five lost 60% of their packets, a healthy node was taken out with them.
