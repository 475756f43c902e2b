# Bug 994: slow disks stretched a hand-over's pause to 20 s

**Who found it.** A tester of upgrades.

**How it showed.** With fsyncs of 2 s, `upgrade run` succeeded, and hold times of 3 and 9 s expired.

**The cause.** The save of the release lay outside the pause's limit, and each `Confirm` asked for one more save.

**The fix.** The command times its test save. It does not pause while that takes over half of the limit, and takes the time out of what the other steps may use.
`Confirm` waits for the release's own stamp.

**The test.** `a_release_is_confirmed_by_its_own_save_and_not_before`, and the case `slow_disks_outlast_the_pause`.

**The cost.** With a hold time of 3 s, a save must take under half a second. Disks that stall only at the commit can still end sessions, as the manual says.
