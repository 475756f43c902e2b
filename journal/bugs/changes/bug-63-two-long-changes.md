# Bug 63: two changes at once had a healthy node taken out

**How it showed.** Two operators each changed a configuration of 39 MB at the same moment. A worker stalled for seconds, and its node was taken out (`two_long_changes`).

**Cause.** Every node parses a change beforehand, away from its workers, and kept only the last. If the other won in the log, the worker parsed it.

**Fix.** A node keeps one for each node and one more, and each node makes one change at a time, rollbacks aside. The losers are dropped when the winner comes.

**Test.** `the_winner_of_two_changes_at_once_is_not_parsed_again`.

**Cost.** The memory of the parsed losers. The last of them stays until the next change, as it may be that one, on a node that is behind.

**Wrong guess.** To refuse a second change while one is being parsed. Each could refuse the other, and one that had failed would keep a rollback out.

**A second reader** read it and found no hole. The case was not run again.

**A second reader** ran the case with four changes at once on three nodes. One won, the others were refused, and no worker stalled.
