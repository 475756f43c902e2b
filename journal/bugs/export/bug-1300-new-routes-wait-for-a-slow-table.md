# Bug 1300: a burst of new routes waits for its turn in a slow first table

**Mended, but for scattered bursts in families with route targets.** **Found** by a developer, beside [bug 1222](bug-1222-burst-waits-for-a-slow-refresh.md).

**Seen.** 600 prefixes from 50 origins appeared in the 20th second of a first table that was read at 60 KB/s. The client lacked 360 of them 30 s later. With 50 prefixes it lacked none.

**Cause.** The table remembered no places of a burst of over 512 changes ([bug 902](bug-902-changes-wait-for-a-slow-table.md)). In the unsent part, nothing else tells a new route from an old one.

**Fix.** A burst of up to 8,192 changes is remembered by its homes, and those go first in the rest of a slow first table or refresh (`loc_rib/recent.rs`, `export/overtaking.rs`).
A home counts only if an eighth of its routes have changed, or the table itself would overtake single changes. Bursts take no more than half of a peer's ranges.

**Cost.** 3 KiB for each table, and one look at the rows of the pages that a burst has changed. A slow peer shares those steps with no other. That was not timed.

**Scattered bursts, and crowds.** A peer has at most 512 ranges, so no choice of ranges can send over 256 scattered routes ahead. Those now [run ahead in a list](../../running-ahead.md), which has replaced the homes in all families but those with route targets.

**Test.** `a_burst_of_announcements_from_a_few_origins_overtakes_a_slow_table`, and `new_routes_wait_for_a_slow_table.py`. For scattered bursts, `a_scattered_burst_overtakes_a_slow_first_table` and that case with `EACH=1 ORIGINS=600`.
