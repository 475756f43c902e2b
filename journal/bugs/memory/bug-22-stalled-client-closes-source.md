# Bug 22: a stalled client had an honest feed closed

**How it showed.** A feed replaced 3,000 host routes a second while one client read nothing. The feed was closed and held down, with almost
all memory free (`stalled_client_closes_source`).

**Cause.** The horizon waited for the client, so no tombstone was forgotten. They were charged to the feed, which had an allowance of
`max_prefixes` plus 250,000 whatever the budget.

**Fix.** The allowance is gone, and while there is room all tombstones are kept. A node that is short forgets those that no client can have
been sent: the [exact cure](../../tombstones.md). Each entry has the index of its birth, and each cursor says in which spans of the log its peer holds the table.
Nodes tell each other the spans of sessions that are behind, and of cursors that export has moved on in a pass with nothing to send. A sweep forgets a tombstone of over 36 s whose route lived in none of them.

The nodes need not agree on that. A table remembers the gaps in which it has forgotten something, copies carry them, and a cursor that lies in
one is refused like one behind the horizon.

Clients that stall at different times each pin a table. If those take more than is left, the slow readers that need most are given up. They may always have a sixteenth of the share
for routes, which counts against no peer that grows.

**Tests.** In `node/src/memory/tests.rs`: `a_peer_keeps_its_session_however_long_its_withdrawn_prefixes_must_be_remembered`, which replaces
a test that asserted the bug, `a_node_that_is_short_keeps_only_the_tombstones_that_a_stalled_client_needs` and
`if_that_is_too_much_the_slow_reader_that_needs_most_is_given_up`. In export: `a_stalled_peer_pins_only_the_routes_that_it_holds`, and the model's
`a_peer_is_refused_or_ends_right_whichever_tombstones_a_sweep_forgets`.

**Cost.** Eight bytes for each entry of the Loc-RIB. Between nodes: three more indexes in a table's cursor, births and gaps in a piece of the Loc-RIB, and
`Feed::Laggards`. A peer may now churn until the rule for growth closes it. A client in a closing pass pins all that is born meanwhile, and so is
given up sooner. One whose withdrawals stay deferred over passes on both sides of a gap, or whose policy changes twice across one, was refused although it need not be (bugs [133](../export/bug-133-deferred-across-a-gap.md) and [123](../changes/bug-123-two-changes-across-a-gap.md)).
The model shows such refusals when it sweeps at every turn, and no wrong table in 300 seeds.

**Wrong guesses.** We had thought that the horizon must become a set of intervals in the log. We also meant at first just to close the slowest client, but then any range
could have had an honest one closed that pauses for a minute. And a pass that was given up at first counted as all of the log that it spanned, so one change of policy
ended a session that was catching up (`a_pass_across_a_gap_may_be_given_up_for_another_policy`).

**A second reader** ran the case once, which passed, and found two holes by reading.

1. The nodes do need to agree a little. One gave a slow reader up and forgot a withdrawal, and its owner did not. The route flapped, so the owner's pass left it out and took the cursor
   past the gap. After a takeover the first node had no tombstone and no reason to refuse, and the client would have kept the route for good. Now a cursor says since when its passes have left something out,
   and a table up to where it has swept while it gave a reader up or was out of service. It refuses such a cursor when that first comes to it
   (`a_node_that_gave_a_peer_up_refuses_it_though_another_has_taken_it_past_the_gap`). That costs an index in a cursor and in a piece, and may end a session needlessly that is behind, at a takeover by such a node.
   To hold all from the cursor to what it left out would have refused every stalled client when it reads on.
2. A client stalled in a closing pass made one span of all who paused after it, and they were given up with it. Now those that hold a stretch go first
   (`a_client_that_stalls_in_a_closing_pass_takes_no_other_with_it`).

Reports that were lost could still leave a stale route: [bug 100](../health/bug-100-unheard-laggards.md).
