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

**A second reader** tried floods of 1, 10 and 60 peers in steps of 2.8% of the share, in the tests of the blame, before and after the fix. While the count since three quarters stands they peak at 94.5% or less, and no bystander pays that did not before.
But the thirty-second was granted anew whenever that count started again: when the Loc-RIB is copied, or when work leaves and comes back so that the node passes three quarters.
With twelve such steps from 83%, each followed by a new start, many peers reached 103 to 117% of the share, where they were held at 88% before; one peer stayed below 100%. From 91% they reached 105 to 125% both before and after.
So the fix had widened an older hole.

## Floods that added up

**Fix.** Growth beyond seven eighths that closes nobody is carried into the next count, for each peer (`arrears.rs`). What the peer withdraws is taken off, and all is forgotten when it is gone, half of the share is free, or the node has been below three quarters for a minute.

**Tests.** `small_floods_do_not_add_up_between_copies_of_the_loc_rib` and `small_floods_are_stopped_where_one_would_be_however_the_count_restarts` fail without it. In the second, floods from 83% peak at 90.8% or less, and from 91% at 94.7%.
Before it was 98 to 114%. The other tests in `restarts.rs` hold the other side. It takes a copy or a move of work for each step, and was not tried on real processes.

**Cost.** Three numbers for each such peer. One that really grew during a takeover, and withdraws nothing, still answers for that in the next, unless the node has had that minute.

**Wrong guesses.** To take off only what is withdrawn between counts: a peer that is the first to withdraw then owed more with every flap. And to carry all growth: in a model of honest feeds, with 20 takeovers in a run,
that closed a feed in 14 more of 500 runs in which they flapped a sixth of their routes. Now a peer's growth is carried only if it is over an eighth of what it holds, and none of 3,000 runs closes a feed that did not before.
Best paths that change hands are not carried. A copy also ends the count that says who pays for them, and between moves of work they can be handed back uncounted anyway.

## The return from a deep dip

**Cause.** We recorded every census of real nodes, with closing turned off, and replayed them. With a third of the routes flapping, each dip takes a node below three quarters, so the count begins anew in each return.
Once work has raised the top of that swing past seven eighths, the next return closes a feed.

**Fix.** A node remembers what each peer held when it was fullest below three quarters, and adds the work that comes (`peak.rs`). While a sixteenth stays free, the rule waits until peers hold a thirty-second more than that.
A slot that is copied in a dip is scaled up by the dip of its peer's paths in the shards, to twice its size at most. Beyond fifteen sixteenths a return costs only the peers that bring the node back to that, chosen as before.

**Tests.** `a_feed_does_not_pay_for_its_return_from_a_deep_dip_in_which_work_came` and three in `returns.rs` fail without it. Three more there hold the other side.

**On real processes,** with the cluster above: when a third flaps and the death takes a node from 72% to about 93%, 6 runs of 6 closed a feed before, and none of 10 after.
From 76% the node peaks at 96 to 97%, and every run still closes one or two feeds, as before. With a thirtieth flapping, as at first, none of 12 did.

**Cost.** Three numbers for each peer, and two more walks over the peers at each census. Peers that withdraw before work comes, or flood and withdraw while it does, can take a node to fifteen sixteenths before this rule stops them.

**Wrong guesses.** To remember the most that each peer has ever held: groups that had used the same room in turn then filled fifteen sixteenths together, with no work at all.
And to move that bound. At 31 parts of 32, three of seven replays still closed a feed. With no bound none did, but those groups reached 101% of the share, which is [bug 181](../flow/bug-181-room-lost-in-a-dip.md) again.
At first a return beyond the bound was cut back to seven eighths, which closed three feeds in a real run.

## A second reader of these two

The carried growth closed honest peers in three ways that were new. One that had grown in a takeover was closed in the next, however much later, though nobody had added a byte. Clients that each came during another takeover added up for ever.
And a small peer that was away at every other copy counted twice. Now a minute below three quarters forgets all, as peers could there have added as much uncounted, and a dip that lasts until the count ends is taken off.
`a_silent_peer_does_not_pay_for_a_takeover_that_is_long_over`, the test after it and `nor_does_a_small_peer_that_is_away_in_every_other_copy` fail without that. The cost is that floods again add up if the node rests between them.

Another cost stays: a copy no longer forgives by chance. We added twelve small clients that reconnect, come or grow to the model, and changes of the budget, with 20 takeovers and some 28 copies in a run.
Of 2,804 runs, 42 closed a peer that did not before, 5 the reverse, and 363 both. Without the copies, 39 of those 42 did before too. Nothing was found against the return from a dip. All this was in the tests of the blame.

## Still open

Peers that have really added more than a thirty-second since three quarters still pay when work passes seven eighths. What a peer sends again after its routes were gone can count as added.

A return still counts beyond fifteen sixteenths (`a_feed_may_return_to_a_node_that_is_fuller_still` is expected to fail). So it can if the node was over three quarters before the work came, if work has left or the Loc-RIB was copied since
the peak, or if the feeds were never at their peaks together. So this is a narrowing: in the model, with feeds that flap a sixth to a third out of step and takeovers from 75% or less to 93% or less, the first closed a feed in 119 runs of 1,000, and before in 184. Over 20 takeovers it was 541 and 556.

The eighth that a peer may add as churn is granted anew with each count, as it was before any of these fixes. `growth_that_passes_for_churn_does_not_add_up_between_copies` is expected to fail.
So is `small_floods_do_not_add_up_between_rests`: the thirty-second is granted anew after a minute below three quarters.

**What is still open, in short.** When a dead or drained node's work takes another past seven eighths of its share for routes, and its peers have together added over a thirty-second of that share since three quarters, those that added most are closed. A feed's return from a dip of over an eighth of its routes can count as that, chiefly if the node ends beyond fifteen sixteenths, was over three quarters before, or has just given up work. And the eighth that a peer may add as churn is granted anew after each copy of the Loc-RIB, and the thirty-second after each minute below three quarters, so peers that add that much each time can pass the share.

## An attempt with the number of routes, which failed

A peer's earlier size is remembered in bytes of a placement that a death changes, and its number of routes is not. So [each node remembered the most paths](../../../experiments/excuse-by-route-count.patch) with which a peer had rested,
and closed none that was within that number while a sixteenth was free.

The open case still failed in 4 runs of 4. In the one that was traced, the feed was excused at 92 and 93%, and closed at fifteen sixteenths with about 250,000 of its 290,000 routes back.
Four tests of the blame failed too, among them `peers_that_have_had_the_same_room_in_turn_cannot_all_return_to_it`: a number that a peer once had says nothing of who has that room now.
To go beyond fifteen sixteenths is bug 181 again, and beyond the share somebody's routes must go. To pause such a peer, as for bug 497, waits for memory that only a node's return brings.
