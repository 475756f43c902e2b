# Bug 189: a stalled client was sent routes under export rules that had ended

**How it showed.** As a doubt, and then in a unit test. One change adds an export filter and alters import, if only an IGP cost. A client stops reading inside a pass. However long after the change it reads on,
it is sent the rest of that pass: 59 announcements in the test, all of which the filter forbids. The next pass withdrew them. In a first table that can be nearly all routes. It has not shown on real processes.

**Cause.** A change of export alone has a pass given up. One that was begun during a change of import [is finished](../../policy-versions.md#a-wrong-guess), and exports a decision that stayed the same by the earlier rules.

**Fix.** Each chunk of such a pass notes the rules under which it announces routes. The pass is given up at the first chunk that has any which are no longer in force for a shard.
What a session had been given before, about 512 KB and what TCP holds, still goes out, as after any change.

**Tests.** `a_peer_that_stalls_in_a_pass_is_sent_nothing_under_rules_that_have_since_ended` and `nothing_goes_out_under_rules_that_have_ended_and_all_tables_end_right` fail without it.

**Cost.** Such a client may be sent repeats and needless withdrawals, as after a change of export in mid-pass ([bug 195](bug-195-given-up-pass-is-sent-again.md)). A pass that announces nothing under the ended rules is still finished. No format changes.

**Wrong guesses.** None.

**A second reader** saw both tests fail without the fix, and added routes that every set of rules sends to the model. No peer was without one for a moment, and all tables ended right, in 3,000 seeds
(`a_route_that_all_rules_send_is_never_withdrawn`). The model has fixed seeds and hashes, and no clock.
A first table that is given up, or a pass from one set of rules to another, is followed by the whole table again. With changes back to back that can also happen to a client that reads on.
No fault causes those repeats, so P1 holds. No scenario of the lab changes export rules. `overlaps` allows repeats after two changes but not after one, so a slow client's could fail it.
`meetings`, `overlaps` and the cases of bugs 6, 63, 123 and 124 passed. `sleepers` failed at [the same handshake as before](../../../testing/promises.md).
Aimed at clients that stall in their first table, `overlaps` [found repeats](bug-195-given-up-pass-is-sent-again.md), but also without this fix. Since the fix of that bug, most such passes go on with what the old and the new rules have in common.
