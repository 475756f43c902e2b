# Open: bug 98, under heavy churn a far node can take over a minute to return

**How it shows.** One node of three is 50 ms away each way, a peer changes 120,000 routes a second, and the nodes restart in turn (`far_node_rejoins`, which is a probe of the audit's `move`).
In two runs of six, at 29cc8f7 and 5a9fe9b, the cluster had not settled a minute after one restart. It ends no session by itself. But the probe then crashes the next node, which takes the majority, and with it the session.

It may have come with a fix. In two runs at e0e26f4 the slow returns took 23 to 42 s, and in the four that passed since, 14 to 42 s.

**Cause.** Not traced. In the one log that was read, the restarted node joined at once and then said nothing more. Our guess is that its copy of the Loc-RIB competes with the churn,
which [pacing now lets through](bug-80-credit.md) between far nodes.

**Fix.** None was tried.
