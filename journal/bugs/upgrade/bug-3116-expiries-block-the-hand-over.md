# Bug 3116: timed routes had every hand-over refused

**Mended.** A tester who followed up others' leads found it.

**How it showed.** While a route expired each second, all tries of `upgrade run` ended with "its configuration has changed meanwhile".

**The cause.** A hand-over copies the configuration once, and needs some seconds without a change.

**The fix.** No route expires while the cluster is offered or paused. An offer ends 60 s after its command has fallen silent, so that wait ends. Whichever cluster speaks afterwards removes the routes.

**The tests.** `bug_3116_…` in `api/tests/upgrade.rs`, and the case `expiries_block_the_hand_over`.

**The cost.** A route can outlast its time by the length of a hand-over. The old cluster decides this, so a hand-over from 0.3.0 is still refused.
