# Bug 438: detoured sessions share 10 MB/s for each node, so tables are wrong long after 30 s

**Who found it.** A tester of faults.

**How it showed.** One of three nodes' ports dropped the TCP that it sent, and probes passed. A feed sent 12 MB of routes. 32 s later 46 of 150 clients still lacked some (P8, P3).

**The cause.** Detours had a budget of 512 KiB a tick, and the rest went out of the port that loses it. The session then stalled again, and left the standby that worked.
That budget was to keep peers from filling the nodes' links, which their credit has done since [bug 69](bug-69-doors-without-a-bound.md).

**The fix.** The budget is gone.

**The test.** The case `detoured_clients_starve`, also with `FAULT=trunk`.

**The cost.** Detours can take all the credit of their lane, as carried packets can. A session that stalled for a reason of its own sends all by a standby for 10 s, where the excess used its own port.
So after a drop of one second on one port, a tester's large table took 13 s, and 7 s before.

**What was tried against it,** on real processes, once each. With 50 sessions detoured in bulk over a link of 200 Mbit/s, all had their tables after 19 s. With 266 detoured on fast links it was 15 s.
150 clients that stalled on purpose for 0.8 s in every two, on links of 100 and 200 Mbit/s, were detoured only at times, and did not fill those links. No node was taken out in any run, and no session ended.

**What is left.** The sessions stay on their node, and are as fast as its link to their standbys.
