# Bug 741: a node that is suspended for one cut loses its sessions to further cuts

**How it showed.** In `chain_of_cuts_stalls_all.py` four links among five nodes fail within 0.2 s, and 3 of 12 sessions timed out, against P1. No route was wrong. f675947c passed six runs of six.

**The cause.** The leader n2 lost its link to n3, and [suspended](../../suspension.md) it. The slots that n1, n2 and n3 held went on without n3, which was then no whole copy.
The other cuts left n0, n3 and n4 as the only connected majority, so n1 and n2 were taken out, with the last whole copies.

A node that another has heard within 35 ms is not suspended. But under a light load followers hear each other only through hellos, every 80 ms. So the leader took for evidence a silence that nobody had tested.

## The first attempt

It left that to the suspect.

| a follower that misses a heartbeat | runs that failed, on crowded cores |
| --- | --- |
| does nothing | 4 of 10 |
| greets all nodes every 20 ms, after 35 ms of a busy leader's silence | 1 of 20 |
| does so after 30 ms, under any leader | 3 of 45 |
| does so after 30 ms, under a busy leader | 1 of 20 |

A suspect cannot know that it is one. It misses no heartbeat if only its answers are lost, and it does not know that the leader is busy if it was cut off before a burst.
It also had to go on greeting until the cut had its remedy, so one short pause was enough. The simulator shows all three. Which of them struck in the real runs is not known.

## The fix

After 25 ms of silence the leader names the node in its heartbeats, and every follower pings it. It is suspended only when a majority has waited for 6 ms beyond their round trips, or for the shared scheduling delay, and nobody has heard it.
Any two majorities overlap, so a node of a connected majority always has a witness. Once it has been heard 35 ms or more after the pings began, it is not suspended for that silence at all. If it then dies, it is waited for until it is taken out.
A lost leader needs no pings, as a majority has voted since. The extra hellos are gone.

| runs with a suspension, on virtual time | before | now |
| --- | --- | --- |
| one link of the leader is cut both ways, or only outwards | 0 of 160 | 0 |
| only towards the leader | 80 of 80 | 0 |
| the same, with zones 20 ms apart | 41 of 80 | 0 |
| both ways, 60 ms before a burst | 80 of 80 | 0 |
| the case's four cuts in any order, up to 0.1 s apart | 10 of 200 | 0 |
| within 0.2 s, and each in one direction first | 74 of 300 | 0 |

On real processes the case passed 58 runs of 58, two at a time on three cores. Their cuts took 0.09 to 0.17 s. That build still had [bug 811](bug-811-chance-stall-goes-with-a-faulty-node.md).

**The cost.** These are ms from a death until no node waits for the dead, as median and most of 24 simulated runs.

| who dies | five nodes, before | now | nine nodes, before | now |
| --- | --- | --- | --- | --- |
| one room: a follower | 44, 53 | 44, 51 | 45, 53 | 45, 54 |
| the leader | 54, 63 | 54, 61 | 54, 68 | 54, 69 |
| zones 20 ms apart: a follower | 100, 114 | 103, 117 | 91, 111 | 97, 111 |
| the leader | 152, 164 | 153, 163 | 146, 170 | 151, 175 |
| a zone | 103, 118 | 113, 127 | 104, 115 | 113, 123 |
| the leader's zone | 152, 164 | 153, 163 | 148, 161 | 154, 166 |

The first build cost 3 ms in one room and 17 for a zone. Its extra heartbeat put off the regular one, and was not sent while the dead nodes' links were full.

**Not built.** Hellos or pings between all nodes every 20 ms would add no time. But on 16 nodes each would send at least 550 more datagrams a second, under any trickle of updates.

**The tests.** `a_chain_of_cuts_that_begins_towards_the_leader_leaves_a_whole_copy` runs whole nodes, and without the fix leaves a session with no owner.
`a_chain_of_cuts_suspends_no_node_of_that_majority` and the two `nor_is_one_…` in `suspension.rs` fail without it too.

## Bug 812: slower cuts

**Open.** On starved cores the case needed 0.38 to 0.72 s for its cuts, and two sessions timed out in 6 of 21 such runs, all within 0.38 to 0.55 s.
The first three cuts leave several connected majorities. The leader keeps n0, n1 and n2, and takes n3 and n4 out, while the fourth cut is too young to count. That one then costs n2, before the sessions of those three have been copied.
A longer wait would only move that window, and [a hand-over of the last copies](bug-812-slower-chain-of-cuts.md) was tried. The simulator keeps another majority for the same seeds with and without the fix, and with no suspension. The release was not tried with such slow cuts.
