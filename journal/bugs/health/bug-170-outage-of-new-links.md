# Bug 170: one short outage passed for loss on links that were new

**How it showed.** While [bug 136](bug-136-dead-among-starved.md) was read again, on virtual time. Seven nodes with `dead_after_ms` at 800 had run for 4 s. The leader died, and a follower was cut off for 650 or 740 ms.
That follower was taken out as lossy in 40 of 40 runs. It was not with five nodes, with 400 ms, or if the leader lived. It is older than the fix of bug 157.

**The cause.** An outage counts as one loss on each link. The links between followers had carried about ten datagrams each, so five such losses passed for far more than chance.
This follows from the rule and from the fix; the counts were not printed.

**The fix.** A lossy node must have lost more datagrams than it has links.

**The cost.** None once a link has carried 50 datagrams, as the rule asks for more than that by then. Two outages of such new links can still pass for loss.

**The test.** `detection::one_short_outage_of_new_links_does_not_pass_for_loss`, in the cluster's tests. Its story lost the node with all ten seeds before the fix.

**Wrong guesses.** The count of silence in real time was suspected first. As many nodes went out without it.

**A second reader** read the rule, and had it in place for the runs of [bug 157](bug-157-shared-loss.md), whose links were 11 s old. It asks for just over one loss for each link, where 5% gives six of 128, so it can only delay a verdict on new links.
They ran no new story of outages.
