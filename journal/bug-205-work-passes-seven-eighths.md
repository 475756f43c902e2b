# Bug 205: a small peer pays when new work passes seven eighths

**How it showed.** In the tests of the blame. Routes take 77% of their share, a peer adds 200 KiB, and a dead node's work then comes in small steps. That peer is closed for its growth (I11).
It is why [real takeovers](bug-199-flood-during-a-copy.md) closed feeds that only flapped. It is older than the fixes of bugs 198 and 199.

**Cause.** An excess over seven eighths is taken for the peers' doing if it is at most twice what they have added since three quarters. Work that comes by degrees passes through that range, however little they have added.

The rule for best paths that have changed hands (bug 112) had the same fault: 256 KiB of them were enough.

**Fix.** Both rules wait until there is more than a thirty-second of the share to answer for.

**A wrong guess** was to wait only while work comes. In all six real runs that closed a feed for so little, the census that did it had seen no work: it comes in bursts, and the excess stays when it has ended.

**On real processes.** Five nodes of 256 MiB, and ten feeds that each flap a thirtieth of their routes, while a death takes one node from 76% to between 92 and 95% of its share.
Before, 6 runs of 13 closed a feed: five for less than 200 KiB that all had added together, and one for 264 KiB of best paths. With the first rule mended none of 13 did, and with both none of 12.

**Cost.** A flood that begins when work has filled about seven eighths may add a thirty-second of the share before it is stopped. From 88%, floods of 1, 10 and 240 peers peak at 91.1% in the tests of the blame, and before at 88.5%.
If the 240 are slow to be freed it is 92.5%, and before 91.9%. Beyond fifteen sixteenths both rules are as they were, as they already asked for half of the excess.

**Tests.** `a_small_peer_does_not_pay_when_new_work_passes_seven_eighths` and the two after it fail without the fix. `floods_are_stopped_while_work_comes_however_small_their_peers` holds the other side.

**Still open.** Peers that have added more than a thirty-second since three quarters still pay when work passes seven eighths. And if the node passes three quarters while routes are withdrawn, their return counts as added, beyond an eighth.
With a third of the routes flapping, a real run closed feeds both before and after the first rule was mended, with 9% of the share counted so. To excuse every return would undo what stops a peer that returns to room which others have taken ([bug 181](bug-181-room-lost-in-a-dip.md)), so we did not try it.
`a_feed_does_not_pay_for_its_return_from_a_deep_dip_in_which_work_came` is expected to fail.

**A second reader** tried floods of 1, 10 and 60 peers in steps of 2.8% of the share, in the tests of the blame, before and after the fix. While the count since three quarters stands they peak at 94.5% or less, and no bystander pays that did not before.
But the thirty-second is granted anew whenever that count starts again: when the Loc-RIB is copied, or when work leaves and comes back so that the node passes three quarters.
With twelve such steps from 83%, each followed by a new start, many peers reach 103 to 117% of the share, where they were held at 88% before; one peer stays below 100%. From 91% they reached 105 to 125% both before and after.
So the fix widens an older hole. It takes a copy or a move of work for each step, and was not tried on real processes. `small_floods_do_not_add_up_between_copies_of_the_loc_rib` is expected to fail.
