# Bug 446: while one of three nodes is drained, a door's trial ends at once, and one port's fault ends sessions

**Who found it.** A tester of faults.

**How it showed.** Three nodes had ECMP doors, and one was drained. Another's port dropped TCP, and probes passed. Its doors moved and came back 20 to 65 ms later, again and again, and five of 17 sessions ended (P8).

**The cause.** A trial ended unless two other nodes could take doors. That is to free a node for a third trial, but it also held where there were only two.

**What was tried.** To want two only while another node is on trial too. The case passed, but `so_it_is_while_another_peer_pretends` then lost a session in a cluster of two, where a peer keeps falling silent
beside a real fault. So that was undone. To allow it only beside a drained node would leave the same fault where no story looks. Even with the change, a tester once had both nodes accused at the same moment, and eight sessions
with a hold time of 9 s ended ([bug 196](../ingress/bug-196-all-nodes-accused-at-once.md)).

**The fix.** That it did not show with one door was the clue. There the failover ends at once too, but the address stays where it works. With several, sharing them out gave half back to the faulty node.
So once ingress has failed over, addresses are no longer shared out while only two nodes take work (`Layout::assign`). No timer has changed.

The simulator ran two nodes, or three with one drained, with six addresses and hold times of 3 and 9 s. One node lost one flow or all, with and without a peer that pretends.

| runs that lose a session | before | now |
| --- | --- | --- |
| peers that resend when prompted by ICMP | 0 of 192 | 0 |
| peers that ignore it | 128 of 192 | 0 |

An earlier search looked only at the first two addresses, which sharing out never gave back. It was cut short, with no loss in 96 runs before, and one in 156 with the fix:
a hold time of 3 s, peers that ignore ICMP, and a port that drops all. That run was not traced.

**The tests.** `ingress_does_not_keep_returning_to_a_deaf_port_…`, and the case `trial_ends_at_once_beside_a_drain`.

**The cost.** After any ingress failover, one of two working nodes may hold all ECMP next hops until a third works.
