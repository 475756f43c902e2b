# Bug 1900: beside first tables, a flood outran export again

**Seen** by a tester of the fix of [bug 1780](../export/bug-1780-many-talkers-never-converge.md), before any release. Beside 30 clients that had stalled in their first table, ten prompt ones lacked routes for 63 s after input was quiet (P3). At 4833e38c that was 8 s.

**Cause.** That fix let a flood pass while first tables outnumbered backlogs, or those were at most a quarter of all sessions. So any client could bring [bug 149](bug-149-flood-outruns-export.md) back.

**Fix.** The exception is gone. Counting only prompt clients' first tables was not enough. [The design](../../ranges-in-a-crowd.md#p3-against-the-talkers-time) has the figures and the cost.

**Test.** `flood_outruns_export.py` with `STALLED` and with `JOINING`.
