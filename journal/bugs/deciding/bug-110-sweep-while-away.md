# Bug 110: a node's pause has stalled clients closed

**How it shows.** The budget is 256 MiB, and a feed replaces 12,000 of its 9,000 routes a second, so tombstones are [swept](../memory/bug-22-stalled-client-closes-source.md). Nine clients stop reading. After 55 s one node of three pauses for 4 s.
When the clients read on, one got a Cease for "out of resources" from that node (`sweep_while_away`, at ee09c2a). No slow reader had been given up. With a kill, a drain or no fault, all went on.
In `sleepers`, with a fault every ten seconds, five of eleven were closed. That breaks P1 and P6.

**Cause.** By reading only: a node that wakes has heard of no laggard for over 3 s, and sweeps as if there were one, at the horizon. It forgets what the others need, returns to service with those gaps, and is given sessions whose cursors lie in them.

**Fix.** As in [bug 100](../health/bug-100-unheard-laggards.md), a node's last report stands until its next, and a sweep goes no further than all have said. That now also holds while the sweeping node is out of service,
or another that has a part in some slot. Only when the tombstones take more than they leave free does it sweep on, by the last reports that it has.

**Test.** `a_node_that_is_out_of_service_keeps_what_clients_may_need_for_as_long_as_it_has_room`.

**Cost.** A node that is away keeps more tombstones. If it is away for so long that they do not fit, a client that fell behind meanwhile can still lose its session when it moves there.

**A second reader** reran the case, and `sleepers` with four more seeds. The tests of this bug and of bug 100 each fail without their fix. No test had another node out of service, and
`a_holder_that_is_out_of_service_has_tombstones_kept_only_while_there_is_room` now does.
