# Bug 2860: short steps pack a crowded shard badly, so a slow client is late by minutes

It broke P3's 30 s for such a client, and ended no session. No release has it.

**Who found it.** [The last pass of the outside check](../../check-of-0.3.md#the-last-pass), with the case of [bug 340](bug-340-bursts-make-closing-pass-long.md).

**How it shows.** 60,000 /48s of one /32 share 2,000 long attribute sets, and all change. Then input goes quiet. The times are until the client was right, on busy cores.

| a client reads | at 49e7b8d3 | at f786a859 |
| --- | --- | --- |
| 80 KB/s | over 100 s | 32 s |
| 100 KB/s | over 100 s | 25 s |
| 120 KB/s | over 100 s, and over 33,000 UPDATEs | 18 s, and 4,540 UPDATEs |
| 150 KB/s | over 100 s, and 71 s | 19 s and 14 s |
| 200 KB/s | 15 s and 13 s | 14 s and 11 s |

**The cause.** Since a059c259 a client that reads under 128 KiB/s is sent a calm table's backlog in steps of `SHORT_STEP_BYTES`, so that small changes wait behind little (`OfferSize::wants_short_steps`).
Only the routes of one step share UPDATEs. Here 32 KiB hold about one route of each set, so the table takes over ten times the bytes. A table that is wholly quiet counted as calm too, though nothing was there to overtake.

**The fix** (4a0177a4). Steps are short only within 2 s of the last change to the Loc-RIB (`QUIET_AFTER`).

With it, clients of 110 to 150 KB/s were right after 21 to 24 s, in one run of each row.

**What remains,** by the code. While any changes trickle in, such a backlog is still packed badly. P3 promises nothing until input is quiet.

**The case.** `RATES=110000,115000,120000 closing_pass_stays_in_a_crowded_shard.py`. The row of bug 340, whose slowest client is just above that rate, showed it on busy cores.
