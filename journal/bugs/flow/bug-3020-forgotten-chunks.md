# Bug 3020: KEEPALIVEs waited behind chunks that a standby had been told to forget

**Mended.**

**Found** by a tester of overload. 4,000 PEs with RT-constrain connected to three nodes with links of 200 Mbit/s. With no fault, 15 to 221 of them heard nothing for 9 s.

**Cause.** An offer waited until its chunks had left for the standbys. But a standby keeps only so many, and the owner spared only those that were still leaving or that a queued order named.
The chunks of offers that waited for other chunks, or for their session, were forgotten, and crossed again inside the slot's journal. Up to 124 MB waited there.

**Fix.** An offer pins its chunks until its record is queued, and offers wait outside the journal while pins fill the standby's share. [The design](../../chunks-ahead.md).

**Tests.** `keepalives_wait_behind_forgotten_chunks.py`, and the search in the simulator's `narrow_links.rs`.

**Cost.** In the script all PEs have their tables after 33 s. The trial that forgot nothing took 29 s.
