# Bug 174: a lower limit was held against half a replay

**How it showed.** In a test of a slot. A peer had two routes and withdrew one, its slot moved, and `max_prefixes` fell to 1 before the new owner had replayed the withdrawal. The peer got a Cease and a hold-down,
although it was within the limit and `diff` would not have named it (P7).

**Cause.** A new owner applies the limit only after its replay, which passes through earlier states. But a change that came during the replay was applied at once.

**Fix.** Until the slot serves, a change leaves `max_prefixes` to the end of the replay. No read is answered before that, so the routes of a peer that is past it still get no new export rules.

**Test.** `a_limit_that_falls_during_a_replay_is_held_against_the_routes_at_its_end`, with a peer on each side of the limit. It fails without the fix.

**Cost.** A peer that is past the limit goes when the replay is over. No format changes.

**A second reader** looked for a limit that never applies, and found none. `a_limit_that_falls_at_any_step_of_a_takeover_applies` lowers it at each of six steps, also while a full feed holds the refeed up. The test above fails on the old code.
