# Bug 198: clients' output had a feed closed

**How it showed.** Three nodes had 256 MiB each, and 200 clients with export policies of their own stopped reading. A feed was closed for its growth when routes took 65% of their share.
Without the clients it loaded 74% and stayed (`output_closes_feed`). In the tests of the blame, output that came later also closed a peer that had long been silent, and one byte of it a peer whose oversized attributes just fitted (P6, I11).

**Cause.** Output may take an eighth of the share before a slow reader pays. That eighth was counted as ordinary routes, so it used up the room by which growth and oversized attributes are judged.

**Fix.** Routes are judged as if there were no output. They must leave an eighth anyway, and the output has that. What slow readers may hold beyond it is now also limited by what oversized attributes leave.

**Tests.** `a_feed_may_load_as_much_beside_clients_output_as_without_it`, `a_feed_that_has_loaded_is_not_closed_when_output_comes` and `slow_readers_cannot_take_the_room_that_oversized_attributes_have` fail without it.

**Cost.** Routes and output together can be an eighth of the share larger before a peer is closed. With ordinary routes at seven eighths, all the oversized attributes that may stay, and an eighth of output, they pass the share by a sixteenth,
which the budget's slack carries. Slow readers beside many oversized attributes are closed up to a sixteenth sooner.

**Wrong guess.** That only output beyond the eighth could do harm, as it has no payer while its peers keep up. That part had always been left out.

**A second reader** saw the three tests fail without the fix, and found no harm. On three nodes of 256 MiB, 250 clients stopped reading while eight feeds loaded in turn, one with oversized attributes, until four were closed.
Routes and buffers together reached 105% of the share, and no node passed 167 MiB.
