# One late thread is not a dead node

## The problem

On [separate, starved machines](figures-from-separate-machines.md#apart-sites), three of five signed joins disturbed a healthy node, and none of four of 4833e38c did.
One node was taken out, and ingress failed over in the other two. No node had declared `link_mbit`, and the logs were gone.

We suspected [the deleted common window](declared-rate.md) and [the sender pool](signed-sites.md#any-sender-takes-the-next-job): either might put megabytes before the heartbeats.

## Reproducing it

Three nodes of eight threads and 160 signed clients shared three cores, with no `link_mbit`. Each node's packets passed the lab's relay at 250 Mbit/s, where the kernel cannot see the queue.
The clients joined and left eight times in a run. The relay has real-time priority and took most of one core, so it did to other threads what a host does to a vCPU.

**Both guesses were wrong.** [A trace](../experiments/late-thread-trace.patch) of three removals showed 0.3 to 1.3 MB not yet acknowledged, which is 10 to 40 ms of that link, and at most 240 KB with the senders.
A second trace found the cause in both removals that it saw: the control thread had not run for 148 and 256 ms, while the node's other threads sent tables and journals.

Stopping the other threads at random, for up to 300 ms each, showed a second cause. Nodes were taken out as stuck, which should take a whole second.

**Neither is a regression.** 4833e38c has both, though the pool's further threads make the second likelier on paper.

## The causes, and the fixes

Each mistook one thread for the node. No threshold was added or moved.

**Bug 2680: only heartbeats counted as life.** They have one thread, and that has one vCPU at a time. Suspension already asked whether any node still hears the suspect on any lane, and the verdict of death did not.

- A node that some other has heard within a hello's interval is starved, and gets the 800 ms that starved nodes always had (`health/deaths.rs`).
- Routing threads may have nothing to say, as when they wait for a map. So while the control thread is 80 ms late, they send empty messages (`pulse.rs`). A suspension is due before that.
- Complaints of its silence are forgotten. They outlast their cause by a hello, and took the node out for faulty links 7 ms after it had woken.

**Bug 2681: progress was reported only at a moment when no thread was late.** Of a dozen threads that wait for processors, one nearly always is. Now a thread stops the reports only
if it was late at the last report already, and has not run since. The routing threads have long vouched for each other like that.

| healthy nodes taken out | 4833e38c | f786a859 | only the verdict | all fixes |
| --- | --- | --- | --- | --- |
| 16 joins as above | 1 | 2 | 1 | **0** |
| 19 more, with traces running | | 6 | | |
| a control thread stops for 0.4 s, on each of three nodes | | 2 | 1 | **0** |
| 12 s in which threads stop for up to 300 ms, 40% of the time | 9 | 6 | | **0** |
| the p99 of a trickle meanwhile, s | 2.4 | 7.9 | | 1.4 |

The last three rows are single runs. Sixteen joins prove little by themselves, so the case `late_heartbeats_take_a_node_out.py` stops that thread on purpose.

## The cost

A control thread that hangs for good gets its node taken out after 800 ms, not 160. Its sessions run on meanwhile, within their lease, but their routes and its shards wait unless it was suspended.
A stuck forwarder or sender is noticed one tick of 50 ms later. A node that dies or is paused as a whole is out as soon as before, unless another reads its last messages over 60 ms late.

## What is left

- **Ingress failovers** came in 3 of those 16 joins with either program. Each that we traced was for a client that had left without our getting its reset, which is a peer's death and not a join.
  Those on separate machines are probably [bug 770](bugs/ingress/bug-770-ingress-leaves-a-healthy-node.md): a clients' machine lost 2.4 of its 4 vCPUs there.
- **A host that takes all of a node's vCPUs** for 160 ms cannot be told from a death. Raise `dead_after_ms` there.
- **This was not run on separate machines.** That their one removal had one of these causes is an inference.
- **The slow bursts of `kestrel --signed`** are another matter. No node was suspected there: [input credit waited](signed-sites.md#churns-credit-allows-for-a-stretched-interval) for the slowest node's export.
