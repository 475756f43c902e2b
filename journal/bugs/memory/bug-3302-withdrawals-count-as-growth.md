# Bug 3302: peers that only withdraw routes are closed for growth

**Open.**

**Who found it.** A tester of limits.

**How it showed.** Under `add_path.send = 32`, 32 peers each withdrew a random tenth. Route memory went from 17% to over 80%, and 14 to 25 were closed.

**The cause.** By reading: Each combination of paths is a decision with its own copy of all their attributes, and counts as the growth of the peer that made it.

**What is left.** No fix has been tried. The proposal: Let decisions name shared attribute sets.

**The test.** `withdrawals_count_as_growth.py`, which is expected to fail.
