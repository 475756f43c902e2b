# Bug 96: a starved majority cost some nodes their service

**How it showed.** Five of seven nodes were starved for 20 s, and up to two were taken out, at times a healthy one (`starved_majority`). Trouble that most nodes
share should take no node out (I15). On virtual time, a quarter of such runs lost a node.

**The causes.** A dump of the evidence showed a link that had been "silent" for 1.9 s, between two nodes that heard each other several times a second.

- Since [bug 31](bug-31-sick-zone.md), a node reports those that say they have not heard it. A starved node wakes to datagrams which all say so, of its own pause.
  It reported that while it ran, and the other end reported its silence while it did not. Both count as one complaint, which so never ended.
- Hellos were timed on the clock that stands still while a node waits for a processor. So a starved node often ran without sending one, and was silent for several pauses on end.
- An older one: a node cannot report its first pause until that is over, so it got no more time than on a healthy cluster.

**The fix.** A node does not report the silence that its own scheduling delay explains, and nor does it hold that against others in an election. Hellos go by real time.
And where most nodes are late or quiet, each is taken to have the worst delay, as far as a second node bears that out.

**The tests.** `detection::a_cluster_in_which_most_nodes_are_throttled_keeps_its_nodes`, on 5 to 16 nodes, and three rows of the detector's `deaths`.
Of 600 such runs, two still lost a node for its links until the hellos were mended, and none after that.

**Cost.** A node that has lately waited for a processor reports a deaf neighbour later by that wait, 0.4 s at most. While most nodes are late, a death may take 0.8 s to declare,
though the leader and the dead node were not late themselves.

**Wrong guesses.** The probes were blamed first, and they play no part. Waiting 2 s longer while most nodes are starved only put the removals off.

**What no fix can do.** If a node's very first pause outlasts `dead_after_ms` before any two others have been late, all that can be seen is a death, and it is treated as one.
When two of three nodes were starved at the same instant, that took one out in about one run of ten, always in the first 0.3 s.

**A second reader** throttled most of 3 to 7 nodes on virtual time, with zones 0 and 16 ms apart. In 160 runs none was taken out. Then one more node died, or was cut off one way.
A dead or unheard one was out after 4 s, and 6.6 s at most, much as at e0e26f4: the leader's 0.8 s pass only while it runs ([bug 136](bug-136-dead-among-starved.md)). A deaf one was [bug 130](bug-130-deaf-among-starved.md).
Without the excuse and the common delay, the test and a row of `deaths` fail. The change to hellos was only read, and the case was not run.
