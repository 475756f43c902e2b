# Bug 83: the first burst on a narrow card deposed the leader

**How it showed.** One more entry at the start of a generation shifted the timing of
`a_burst_for_fifteen_followers_on_a_narrow_link_makes_no_heartbeat_late`, and it failed. Of 24 seeds, 6 did.

**Cause.** While decisions flow, the leader tells its followers to replace it early, unless its links are full. It found that they were only after it
had filled them, so the heartbeat that said so waited behind the burst.

**Fix.** A group of proposals that is more than a link has credit for counts as filling it, and a heartbeat that says so goes out ahead of the group.

**Test.** `the_first_burst_on_a_narrow_link_deposes_no_leader` in `cluster/tests/faults/narrow.rs`. All 24 seeds now pass.

**Cost.** One more heartbeat at the start of such a burst.

**A second reader** read the fix and ran its test. No other attack was made.
