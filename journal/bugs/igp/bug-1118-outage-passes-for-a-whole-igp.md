# Bug 1118: the cluster's own outage counted as a producer's quiet

**Seen.** A tester of real routers and connectors found it. The nodes were cut apart for 12 s while a producer sent its table. Ten of 40 PEs then lost their routes until the rest arrived.

**Cause.** The 10 s of quiet ran by the clock.

**Fix.** They begin again while the writer has no majority, and after it has been held up for a second.

**Test.** `outage_passes_for_a_whole_igp.py`.

**Cost.** None.
