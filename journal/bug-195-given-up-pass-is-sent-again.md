# Open: bug 195, a pass that is given up is sent again

**How it shows.** A client stalls in its first table, and a change gives it another location or export policy. When it reads on, it is sent again what it already has, also where nothing differs.
`ONLY=asleep-join,apply,pause,leader overlaps.py 2 3 8`, and seed 3, mostly fail for that. The repeats are of the same path with the same attributes, no session ends, and the tables end right.

**Which promise.** O25: a change of costs and locations sends only what differs. It is also a repeat in the wide sense of B2, which `overlaps` checks, so that check is right and stays.
P1 holds. For a change of export policy alone, the documents promise only that sessions go on with no refresh.

**No fault is needed.** With `nothing` in place of `pause`, seed 2 had repeats in the same two rounds of eight, and for the same two clients. Seed 3 had them in one round with the pause, and in none without.
For this the check was made to count and go on. Each of the five times, the client had just joined and stalled, lacked that family's End-of-RIB, and had its location or export policy changed. The unaltered check also fails without the pause.
A fault can only make a client late, so that a change finds it inside a pass. In the unit tests a takeover, also by a node that has restarted, sends exactly as many repeats as the first owner would.

**Cause.** No more routes may go out under rules that have ended, so `TableCursor::adopt` gives the pass up, and forgets how far it had come. It did so at e0e26f4 too.

- After a first table, or a pass from one update group to another, nothing is known of what the peer holds. The whole table follows.
- After any other pass, all that has changed since the last whole one follows.

The fix of [bug 189](bug-189-pass-outlives-its-rules.md) gives up passes that were begun during a change of import or of costs, and so added those repeats. It stays, as a leak is worse.

**Tests.** `a_new_location_repeats_nothing_of_a_first_table` and `a_pass_that_has_outlived_its_rules_is_not_sent_again` are expected to fail. Each sees the 10 routes again that were sent before the stall,
and the second sees none without the fix of bug 189. Two more pass: `a_change_of_costs_repeats_no_route_and_nor_does_a_new_group_between_passes` and `a_takeover_adds_no_repeats_to_those_of_a_pass_that_is_given_up`.

**A fix that was built and not kept.** The pass went on under what the two update groups have in common: it dealt with the entries of which both are sent the same, skipped the others, and had no End-of-RIB.
The next pass sent the others. The cursor named that pair like any other group, so no format changed. A second change, a closing pass, a refresh and a pass of changes with ADD-PATH were still given up.
Both tests passed with it, and so did `overlaps` with seeds 2 and 3, which failed without it. So did 500 seeds of the simulator, and the random models with `STRATUS_SEEDS=1000`.
But a new model, which keeps changing rules inside passes under a quarantine, left a peer with a stale route at its seed 4008. That was one of about 22,500 seeds, against none of about 26,300 with the fix turned off. A stale route is worse than repeats.

That seed was the model's fault, and not the fix's. One node swept up to index 8 while the other stood at 2, and the other then began a first table as of 2, inside the first one's gap.
A real sweep goes no further than every node has reported, or notes that it has left peers out. But a cached pass could take a real cursor into such a gap: [bug 203](bug-203-cached-pass-in-a-gap.md).
The fix is still left out. It changes what a cursor claims that a peer holds, where a mistake loses routes, and no second reader has been through all of it.

These were only thought through.

- To finish the pass under the old rules is bug 189. An old location may not even be ranked any more.
- The cursor could keep the group, the end and the position of each pass that it gave up, and the encoder take what lies before that position as held under that group. That changes the cursor's format,
  the key by which passes are shared, and the former groups that copies keep. Closing passes have another order, and deferred or withheld routes are exceptions. A route that is wrongly taken as held is never sent, which is far worse than a repeat.

**Cost.** One more table at most for each pass that is given up.

**Wrong guess.** That the leader's pause had a part in it.
