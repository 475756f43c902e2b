# Bug 3149: a flap beside a crash is counted twice, or not at all

**Open.**

**Who found it.** A tester of the record against the promises.

**How it showed.** One to five of 90 flaps a run were miscounted.

**The cause.** By reading: A session's end is noted in its owner's event log, apart from the journal's commit.

**What is left.** No fix has been tried. The proposal: Count distinct session ids, and have a new owner report the ends in its journal.

**The test.** `death_miscounts_flaps.py`, which is expected to fail.
