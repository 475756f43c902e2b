# Bug 396: Links whose round trip has grown by 125 to 200 ms stay at their least credit

**Who found it.** The author of the fix, in measuring what the last change for [bug 135](../flow/bug-135-queue-taken-for-distance.md) had cost.

**How it showed.** The round trip between three real nodes grows, and 6 s later a client connects, whose table has 12 MB. These are its seconds, one run each.

| the round trip grows by | at 2cdeaccb | at 8aa0b049 | now |
| --- | --- | --- | --- |
| 100 ms | 10.5 | 10.4 | 10.4 |
| 140 ms | 14.7 | half of it in 30 | 14.7 |
| 180 ms | 19.0 | a quarter in 30 | 20.5 |
| 300 ms | a seventh in 30 | a tenth in 30 | a seventh in 30 |

**The cause.** A link took all beyond 100 ms of a detour for a queue, however long that lasted and however little it sent.

**The fix.** Once every round trip has been longer than that for 2 s, it believes 200 ms as before. The queues of bug 135 are seldom so steady.

**The test.** `a_longer_detour_is_believed_once_it_has_lasted` in `links/credit.rs`, and the case `longer_way_stays_slow`.

**The cost.** Such a link is slow for its first 2 s.

**What is left.** One whose round trip grows by well over 200 ms stays slow, as it always did (`DELAY=300`).
