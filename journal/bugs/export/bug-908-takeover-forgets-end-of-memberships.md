# Bug 908: a takeover forgot a PE's End-of-RIB for RT-constrain

**Who found it.** A tester of failovers.

**How it showed.** The PE's node died while the PE still read its VPN table. Our End-of-RIB then came 52 s after the last route (`takeover_forgets_end_of_memberships.py`).

**The cause.** The owner kept a flag of its own for that marker, which reached the journal only with the next filter. A slow reader had no room for one.

**The fix.** The flag is deleted. The journal and the hand-over format already list the families whose End-of-RIB has come.

**The test.** `bug_908_the_end_of_memberships_moves_with_the_session`.

**The cost.** None.
