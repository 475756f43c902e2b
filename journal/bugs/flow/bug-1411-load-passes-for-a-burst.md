# Bug 1411: a small table's own load passed for a burst

**Who found it.** The author of the fix of [bug 1300](../export/bug-1300-new-routes-wait-for-a-slow-table.md), in the neighbouring cases. No release had it.

**How it showed.** `burst_waits_for_a_slow_table.py` failed again: a slow client held 600 withdrawn routes after 30 s.

**The cause.** The table had been loaded in bursts, all in one home. That home then overtook as a small change, and took the room of the other family's withdrawals.

**The fix.** A burst's homes only go first within the backlog, and take its room. An offer is so no longer than before.

**The test.** The case.

**The cost.** A burst takes one offer for each step that it fills.
