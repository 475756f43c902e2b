# Bug 3164: ingress failover killed a slow hook before it had moved the route

**Mended.**

**Who found it.** A tester of connectors.

**How it showed.** With a hook of 6 s and a hold time of 18 s, a plain hand-over ended 7 to 24 of 24 sessions. A filter before the node that had the route ended all.

**The cause.** Failover gave each rack 1.5 to 5 s, as with BGP uplinks, and accused racks that had no route at all. A node that was accused lost its turn, and its run was killed. And as the target was the longest-serving node, the route went back to a deaf one when its failover was over.

**The fix.** Under a hook only the target is accused, and only once a third of the peer's hold time, 30 s at most, and 1.5 s have passed since it became that. The manual already asks for a hold time of three moves. The map names the target, which stays while it is fit, and is followed by the next node in turn.

**Not chosen.** Having the target ignore accusations while its run lasts. A hook that hangs would then hold the route for 30 s.

**The test.** `under_a_hook_only_its_target_is_accused_and_not_while_the_route_moves`, `a_hooks_target_stays_while_it_is_fit_and_does_not_return_before_the_others_were_tried`, and `ingress_failover_outruns_the_hook.py`.

**The cost.** If the next node is deaf too, it is given up after a third of the hold time, and no longer after 2 s. An undrained node does not take the route back.
