# Bug 1102: a fifth filter of route targets waits for the whole first table

**Found** by a tester of the families.

**Seen.** A PE changed its memberships four times in its first table. 40 s later it was still being sent a VPN that it had left, and lacked the one that it had asked for.

**Cause.** A session can name four filters. None was freed, as the unsent rest of the table has the oldest view, and so goes first.

**Fix.** While all four are taken, the ranges of former filters go ahead of the backlog, which keeps its own room.

**A wrong guess** was that the unsent rest has an empty view. It has the filter that passes nothing, so the first fix sent that rest first, and passed its test but not the script.

**Test.** `a_first_table_keeps_no_filter_waiting`, and `fifth_filter_waits_for_the_whole_table.py`.
