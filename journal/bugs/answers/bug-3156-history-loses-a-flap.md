# Bug 3156: `history` lacks half of a full table's flap

**Open.**

**Who found it.** A tester of the manual.

**How it showed.** Five seconds after a flap of a million prefixes, half of those sampled had no such change, with memory to spare.

**The cause.** By reading: Only the last 8 MiB are kept whole, whatever the budget.

**What is left.** No fix has been tried. The proposal: Forget only when the history's share is full.

**The test.** `history_loses_a_transits_flap.py`, which is expected to fail.
