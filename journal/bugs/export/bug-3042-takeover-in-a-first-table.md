# Bug 3042: after a takeover in a first table, a moved MAC is withdrawn first

**Mended.** A tester of VPNs found it.

**How it showed.** A slow client read a first table, while 400 MACs appeared at another PE and were withdrawn 3 s later. Its owner was killed or drained, and 8 to 13 MACs had no route for 2 to 4 s (P4).

**The cause.** In a first table only those replacements count that arrived during the session. The index for that was the one at which the present owner began to serve it.

**The fix.** The index is part of the family's Adj-RIB-Out (`FirstTable::Begun`), and so of the journal. A hand-over needs none, as the old cluster first writes the whole table out. It now keeps the order while it does.

**The tests.** `a_takeover_in_a_first_table_keeps_the_order`, and `takeover_in_a_first_table_withdraws_a_moved_mac_first.py`.

**The cost.** A few bytes in two or three records of each first table.

**What is left.** A replacement that was announced before the session began still has no order, as the guarantees say.
