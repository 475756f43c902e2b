# Bug 1180: a burst of changes waits for a slow client's whole first table

**Found** by a tester of the fix of [bug 902](bug-902-changes-wait-for-a-slow-table.md). 0.2.0 has it too.

**Seen.** One UPDATE withdrew 600 IPv4 prefixes while a client read its IPv6 table at 60 KB/s. It held them all 30 s later.

**Cause.** So many count as a backlog. The oldest backlog goes first, and that is the unsent table for as long as it lasts.

**Fix.** Once a peer has been owed a table for 15 s, changes to what it holds get the room that small changes have left in each offer. In that table's own family they do so only while it is calm.

**Cost.** Such a table can take twice as long while another family churns faster than the peer reads.

**Test.** `a_burst_does_not_wait_for_the_end_of_a_slow_first_table`, and `burst_waits_for_a_slow_table.py`.
