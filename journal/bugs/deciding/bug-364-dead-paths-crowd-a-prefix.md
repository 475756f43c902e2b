# Bug 364: Paths that have already ended count towards the limit of 1,024 to one prefix, and their peer is closed and held down

Bug 296 (mended for `max_prefixes`) by the other limits.

**Who found it.** A tester of the clients.

**Promise.** S7, S23. docs/standards.md: without the Forwarding State bit, stale routes "go at once", and they count "until they go, and not from then on". docs/configuration.md closes a peer that "has more than 1,024 paths to one prefix".

**Trigger.** No fault. A peer with ADD-PATH has 600 paths to a prefix. It restarts without the Forwarding State bit, and at once sends 600 under new ids.

**Seen.** Cease 6/1 and a hold-down of 300 s, "too much for a `max_prefixes` of 8000000": 4 runs of 4. With an empty refresh in place of the restart, 1 of 3, and at c5913ee 1 of 1. The control (a second's wait) passes 4 of 4.

**Cause.** `AdjIn::is_past_limits` counts dead routes in `crowded_keys`, and in the bytes of sets and shards. `limits::awaits_purge` puts the verdict off only while `is_purging()`, which begins once a checkpoint has confirmed the marker. Until then, `enforce` closes the session.

**How ordinary.** Rare: few peers have over 512 paths to one prefix.

**The fix.** A peer that is past a limit on bytes or on paths to a prefix, and has dead routes, is judged only after their purge. Until then what was acknowledged is parsed, and no more is acknowledged.

**The test.** `dead_paths_crowd_no_prefix_while_their_purge_is_not_due_and_gain_their_peer_no_room`, and the case `dead_paths_crowd_a_prefix`.

**The cost.** A peer that really is past such a limit can add what it had credit for, and is closed a checkpoint later.
