# Bug 1069: PEs with many memberships hung every node in turn

**Who found it.** A tester of sizes.

**How it showed.** 130 PEs with 45,000 memberships each replaced one twice a second. Steps took 1 to 2 s, nodes were taken out as stuck, and uninvolved clients lost their sessions (`large_filters_change_together.py`).

**The cause.** A filter is made afresh at each change. A rest bounded each session's share of the time, but nothing bounded the sum.
Each journal record also sorted and hashed all of the session's filters on every copy, changed or not, and export sorted two of them several times in a pull.

**The fix.** The sessions of a thread book turns for filters of over 1,000 memberships, in order, at 0.5 µs for each. The difference of two filters is one linear pass, and that of an unchanged filter is free.

**The test.** `bug_1069_large_filters_are_made_in_turns_which_a_small_one_does_not_wait_for`.

**The cost.** A large filter waits for the others that changed before it on its thread: a second for every two million memberships.

**Not chosen.** Updating a filter by its difference needs a count for each range of targets, as memberships overlap, repeat and go stale. A takeover would still make all filters at once.
