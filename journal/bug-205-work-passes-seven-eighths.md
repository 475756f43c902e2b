# Bug 205: a small peer pays when new work passes seven eighths

**How it showed.** In the tests of the blame. Routes take 77% of their share, a peer adds 200 KiB, and a dead node's work then comes in small steps. That peer is closed for its growth (I11).
It may be why [real takeovers](bug-199-flood-during-a-copy.md) closed feeds that only flapped. It is older than the fixes of bugs 198 and 199.

**Cause.** An excess over seven eighths is taken for the peers' doing if it is at most twice what they have added since three quarters. Work that comes by degrees passes through that range, however little they have added.

**Not fixed,** for want of time. While work comes, the rule could wait until the peers have together added a thirty-second of the share. That has not been tried.

**Test.** `a_small_peer_does_not_pay_when_new_work_passes_seven_eighths` is expected to fail.
