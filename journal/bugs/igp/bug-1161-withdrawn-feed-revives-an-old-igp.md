# Bug 1161: a withdrawn feed revived an old topology

**Seen.** A tester of the fixes in the IGP found it. Clients went back to a dead PE, and lost a new one.

**Cause.** The fix of 1110 restored the topology from before a run of losses, with the real ones undone.

**Fix.** That is removed. Costs never go back.

**Test.** `withdrawn_feed_revives_an_old_igp.py`.

**Cost.** 1110 and 1117 are open again.
