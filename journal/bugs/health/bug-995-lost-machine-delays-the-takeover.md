# Bug 995: the new cluster waited 5 s for one frozen node of the old

**Who found it.** A tester of upgrades.

**How it showed.** A machine with the command and a node of each cluster froze at the commit, and hold times of 3 s expired.

**The cause.** Each new node asked a single old node whether the release was saved.

**The fix.** If that node has not answered within 100 ms, all are asked, and the first answer counts.

**The test.** The case `lost_machine_delays_the_takeover`.

**The cost.** More connections while an old node is slow.

**Wrong guesses.** To ask all nodes all the time: with 16 on each side, that is 2,560 read indexes a second.
