# Bug 1030: flaps were forgotten after rolling restarts

**Who found it.** A tester of the commands' answers.

**How it showed.** 808 of 4,500 peers had a wrong count.

**The cause.** The limit of 8,192 was on pairs of peer and process.

**The fix.** A process that takes a peer over repeats the earlier processes' counts in its first record. A record goes once another includes its counts, so the result does not depend on the order of copying.

**The test.** `bug_1030_all_peers_keep_their_counts_through_any_number_of_restarts`, and `flaps_are_forgotten.py`.

**The cost.** A message between nodes changed. A peer takes up to three records, and 16 bytes for each process that has seen it flap.

**Wrong guesses.** One running total for each peer is smaller, but loses flaps that two nodes count before they hear of each other.
