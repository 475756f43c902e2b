# Bug 3188: FRR with DelayOpen never connects under `dual_as`

**Open.**

**Who found it.** A tester of real routers.

**How it showed.** Every connection ended in Bad Peer AS.

**The cause.** By reading: A peer that delays its OPEN always gets the router's AS.

**What is left.** No fix has been tried. The proposal: Alternate between the two (RFC 7705 section 4.2).

**The test.** `delayed_open_never_gets_the_old_as.py`, which is expected to fail.
