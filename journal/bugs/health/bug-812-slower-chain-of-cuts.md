# Bug 812: a fourth cut takes the last copies

Open. [Bug 741's file](bug-741-suspension-in-a-chain-of-cuts.md#bug-812-slower-cuts) says how it showed, and why.

**The attempt.** Nodes whose links are proven faulty go out together, even with the last copies of some sessions. With [a patch](../../../experiments/last-copies-hand-over.patch), a last copy that still follows the leader stays for up to 1 s more, so that its sessions can be copied.

| simulated runs of the four cuts, 60 to 240 ms apart | as it is | with the patch |
| --- | --- | --- |
| some slot has no owner 4 s later | 4 of 120 | 0 of 120 |

All four had cuts 180 to 220 ms apart. So few cannot show that the window is closed, and it was not tried on real processes.

**Why it is not in the product.** While such a node stays, all slots that it shares across the cut stall. That is a second more for sessions that are safe today, and a large table takes longer than that to copy.
`two_last_copies_that_are_cut_apart_do_not_go_in_and_out` fails with it, as it requires that stall to be over within a second. And a last copy that no leader hears cannot hand over at all, for which [the argument of bug 280](bug-280-chain-of-cuts-stalls-all.md) stands.

**The test.** The case `slow_chain_of_cuts_ends_sessions` is expected to fail, though not in every run.
