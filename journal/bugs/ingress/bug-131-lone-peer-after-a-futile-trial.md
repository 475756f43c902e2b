# Bug 131: under `routed`, a lone peer was not helped after a trial that was in vain

**How it showed.** One peer died silently, and its rack [withdrew on trial](bug-93-routed-port-deaf-to-peers.md) in vain. Within 20 minutes a port of that rack began to drop the packets of just one other peer,
while probes passed. That session ended. So did a lone peer's at the last rack that announced, after a pretender had had the other two withdraw.

**Cause.** The second peer looks exactly like a second death, and we refused it a trial so that deaths would not keep a healthy route flapping.

**Fix.** The trial is now put off, not refused. Once three quarters of the agreed hold time, less 9 s, have passed, the owner says `Expiring`, and the rack withdraws whatever came of its earlier trials.
The quarter is for routers that shorten their timer, and the 9 s are enough for two trials. With a hold time of up to 12 s there is no waiting.

- One peer still cannot keep routes moving. Trials in a row grow longer as before, so in the end it has a rack withdraw 12 times an hour at most, and it can have only two racks tried.
- The last rack's trial brings the others back early, which would undo that. So in 20 minutes a lone peer can have only one and the same rack tried as the last. A real fault needs no more, as there is nothing to guess then.
- Every 320 s without a trial take one doubling back. Otherwise a death every quarter of an hour would in the end have cost 320 s each.

**Tests.** In `racks.rs`, `a_lone_peer_is_helped_although_a_dead_one_has_had_its_rack_tried`, `so_is_one_with_a_long_hold_time` and `a_lone_peer_is_helped_at_the_last_rack_that_a_pretender_has_left` lost a session before.
`a_peer_that_pretends_does_not_cut_its_own_trials_short` and the tests in `rack_trial.rs` guard the bounds. In 120 more runs, which we did not keep, a pretender kept falling silent while one rack lost another peer's flow, and no session ended.

**Cost.** Every peer that dies silently now has a rack withdraw before its session ends, or two if routes had just changed, with the cluster `degraded` meanwhile: for 5 s, or up to 320 s if deaths come thick and fast.
So many deaths move routes many times. No rule can avoid that and help every lone peer. One peer that dies again and again has a rack withdraw 12 times an hour, where it was 3.
A lone peer with a real fault and a hold time of 90 s may be cut off for a minute before its trial. The nodes have one new message.

**What is left.** A peer that has itself had two racks tried in 20 minutes gets no third, so a real fault there ends its session. The documents at e0e26f4 had no such limit, so this stays open:
`a_peer_that_has_had_two_racks_tried_is_helped_at_the_third` is expected to fail. It looks like the peer of
`a_peer_that_pretends_leaves_one_rack_a_steady_route`, and with a hold time of 9 s there is no time to wait and see.

**Wrong guesses.** That no rule could pass both this bug's story and `peers_that_die_one_by_one_have_a_rack_tried_once_and_a_fault_is_still_found`. A second reader saw that the peers of that one come back well within their hold time.
A first attempt gave a lone peer its trial only if it fell silent just as the rack came back. That rule stays, as it is sooner.

## A second reader

In 261 runs of the simulator, which we did not keep, one to four peers kept falling silent, with hold times of 12 or 24 s. In four of five, a rack or node then dropped all peers' packets or one flow, or a node died.
No session ended, and some rack always announced, except that the first 3 s after a death were not looked at. Without a fault, a single pretender always left one rack a steady route.
With the new plea switched off no session ended either, so these runs show only that it does no harm. Routes moved more often with it.
`the_last_rack_drains_while_the_others_are_on_trial` passed at once.

On real processes, the routed scenarios `half-broken`, `partition` and both of `rack-loss` passed once each. So did the cases of bugs 27, 36, 43, 62 and 93 that use racks, and `statements silent_peers_routed`.

The fix goes further from [G40](../../../testing/promises.md), that a silent peer moves nothing but its own packets: every silent death now moves a route, and one peer can have the last rack withdraw once the others are back.
It stays, as the bug ended sessions. Two doubts were only read:

- The last rack withdraws as soon as the map has the others back. A fabric that passes announcements on more slowly than withdrawals would have no route for that long. Two peers could bring that about before.
- The limits count by address, so a router with a session in each IP version has them twice.

## A third rack

**It takes no pretence.** If a rack begins to drop a peer's flow within a second of two others coming back, those two are tried, and the peer may hash to the third throughout.
`so_is_one_whose_fault_begins_as_two_racks_come_back` is expected to fail. Under `link` the limit of two nodes in a minute does the same: a peer that had been silent itself just before
lost its session to a real fault in 58 of 160 runs, with three or four nodes and a hold time of 9 s.

**What we built.** A peer whose session was about to end got a third rack tried: at once, or only after 4 s without a frame. Both saved the peer of `a_peer_that_has_had_two_racks_tried_is_helped_at_the_third`.
Both failed `a_peer_that_pretends_leaves_one_rack_a_steady_route`: one pretender had the racks withdraw 1, 3 and 4 times, or 1, 2 and 4 times, in 70 s. With silences of 5 s it was 3, 2 and 4 times. We took it out again.

**Why no rule can keep both promises.** We see only which of a peer's packets arrive. A peer that stays silent until the third rack withdraws sends us just what it would if that rack dropped its flow.
So a rule that saves the one withdraws the third rack for the other. Bringing the first two back early helps only a peer that then hashes to one of them, so it would not save the second story, and it would let a pretender
cut its own trials short. We did not build that. One of the two promises has to give, and we keep the one that protects all other peers' routes.

**What is still open, in short.** Under `routed`, a peer that has had two racks tried in 20 minutes gets no third, so a fault there that hits only this peer ends its session. One silence can use up both, if the fault begins just as two other racks come back. Under `link` the limit is two nodes in a minute. And against what was first promised, a peer that dies silently or pretends to has healthy racks withdraw on trial.

**A second reader** has since found that what is left [is a limit](../../checked-limits.md).
