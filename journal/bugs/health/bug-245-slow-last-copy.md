# Bug 245: last copies on a slow way were neither taken up nor given up

**Who found it.** A tester of the loss of three nodes.

**How it showed.** All copies of a session were cut off, and came back over a way with 300 ms more delay. Under steady churn they stayed out of service, and all withdrawals stood still (`slow_last_copy_freezes_routes`).

**The cause.** A node that is heard is not given up (I15). But it was admitted only within 300 ms of the log, which that way never allowed.

**The fix.** A last copy is admitted however long the log takes to reach it, if it has a vote, a whole Loc-RIB and a worker that gets on. The usual remedies then deal with its slow links.
What is left: one that stays further behind than the log may grow is still heard, and still not admitted.

**The test.** Two rows in the detector's table of returns: "also on a slow way", and "but not without the table".

**The cost.** Until it is taken out again, such a node slows the log and the barriers.

**Wrong guesses.** To count only a node that has caught up as heard. That gives up a session of which the majority hears a whole copy.
