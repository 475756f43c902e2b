# Bug 902: single changes do not overtake a slow client's table

**Found** by a tester of export.

**Seen.** A client read its first table at 60 KB/s. It still held 12 of 12 withdrawn routes after 30 s.

**Cause.** Only changes after the table's `whole_from` could overtake, and that passes a change within 2.5 s. A slow client asks less often.

**Fix.** The table remembers the places of its last 2,048 changes that came in no burst (`loc_rib/recent.rs`). A view that has missed only such changes counts as near however old it is,
so its ranges join again. The others are overtaken at those places. Smaller offers were not tried: a client that pauses for 3 s would still miss changes, and cuts are shared by all peers.

**Cost.** 48 KiB for each table, and up to 2,048 lookups in each pull of a peer that is behind while the table is calm.

**Left.** A peer has at most 512 ranges in a table. So about 256 changes can be ahead of the part of its backlog that is still unsent, and further ones there wait until the backlog has passed some.

**Test.** `small_changes_overtake_a_first_table_however_late_its_peer_reads`, `a_long_trickle_of_withdrawals_keeps_overtaking_a_first_table`, and `change_waits_for_a_slow_table.py`.
