# Bug 144: a takeover after two refreshes left a dead route for ever

**How it showed.** By reading, and then in a unit test. A peer sends a route within an enhanced route refresh, and begins and ends a second refresh without it. The owner dies before that
withdrawal has reached the shard. Its successor withdraws nothing, so clients keep the route until the session ends or the shard is read again. No run on real processes has shown it.

**Cause.** A `Staleness` knows only the newest beginnings. The standby parses the route after the second marker has committed, and so dates it before the first refresh. When the first sweep is confirmed, it purges
what is older than that, and so this route, which that sweep never withdrew. A [graceful restart](../../graceful-restart.md) that follows a refresh or another restart uses the same dates.

**Fix.** A message that is parsed after a later beginning is known is dated just before the next beginning, and no longer at the last one that is still remembered. Against every beginning that is known this is exact,
and against a forgotten one it errs towards keeping.

**Test.** `a_standby_keeps_a_route_that_a_second_refresh_has_ended_until_the_shards_have_lost_it`. `refreshes_end_in_the_right_routes_whenever_the_session_moves` mixes markers, sweeps, checkpoints and moves
in 300 fixed orders, and fails without the fix too.

**Cost.** A standby that lags by a whole refresh may keep dead routes for one sweep longer than its owner. That made [bug 156](bug-156-dead-routes-counted-at-a-takeover.md) likelier, whose fix has since made the dates exact. No format changes.

**Wrong guess.** That remembering `swept` as a third beginning would do. The route can be parsed before the sweep that forgot it is confirmed.

**A second reader** added graceful restarts, also twice in a row, and new copies to such a mix: `refreshes_restarts_and_new_copies_lose_no_route_and_no_session_at_a_move`. It fails without the fix.
Both mixes passed 50,000 orders once, with no route lost or left, but the new one showed bug 156. Neither lets a timer run out or has routes of a second family; that was only read.
`markers_may_be_parsed_again` now expects other dates. It is as strict: it still pins three exact values, and each lies on the same side of both beginnings as before.
