# Bug 1117: producers that ended in turn left half an IGP

**Seen.** A tester of real routers and connectors found it. Eight sessions of four areas ended within 4 s. Half of the PEs lost their routes until a feed returned.

**Cause.** Each area's loss was under a third, and was published.

**Open.** A site that dies with its producers sends the same bytes, so doubting every such loss would keep dead next hops for five minutes.

**Tried.** Going back to the earlier topology once no producer was left. That passed the script, but going back revives routers that have really died (1161, 1164). The patch is `experiments/igp-guesses.patch`.

**Test.** `feeds_that_end_in_turn_leave_half_an_igp.py`.
