# Bug 3020: KEEPALIVEs waited behind chunks that a standby had been told to forget

**Mended.**

**Found** by a tester of overload. 4,000 PEs with RT-constrain connected to three nodes with links of 200 Mbit/s. With no fault, 15 to 221 of them heard nothing for 9 s.

**Cause.** An offer waited until its chunks had left for the standbys. But a standby keeps only so many, and the owner spared only those that were still leaving or that a queued order named.
The chunks of offers that waited for other chunks, or for their session, were forgotten, and crossed again inside the slot's journal. Up to 124 MB waited there.

**Fix.** An offer pins its chunks until its record is queued, and offers wait outside the journal while pins fill the standby's share. [The design](../../chunks-ahead.md).

**Tests.** `keepalives_wait_behind_forgotten_chunks.py` passed three times of three, with longest silences of 1.5, 3.1 and 2.7 s. With 1 Gbit/s and a hold time of 3 s it lost no session in one run, but the silence was 2.4 s, which is over half of that.
Those silences came in the first 9 s, while the PEs connected and sent their routes, on cores that also compiled. They were not traced.
`the_chunks_of_an_offer_stay_with_the_standby_…` in `replication/tests.rs` fails without the pins.

**A wrong guess.** The simulator's search was meant to show this bug too. It passes without the pins, also with 200 clients in update groups of their own, probably because its offers are too short to wait with some chunks across.

**Cost.** In the script all PEs have their tables after 33 to 37 s. The trial that forgot nothing took 29 s.
