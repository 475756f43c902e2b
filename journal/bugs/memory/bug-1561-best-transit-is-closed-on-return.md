# Bug 1561: the transit with the best paths was closed for growth when it reconnected with the same table

**Who found it.** A tester of the core.

**How it showed.** Three transits with the same 290,000 prefixes filled 82% of route memory. The best was reset, and sent the same table 3 s later. It got Cease 6/8 and a hold-down of 300 s, with route memory at most 85% full.
The manual allows a return up to 93.75%. 0.2.0 has it too.

**The cause.** Since [bug 293](bug-293-returning-feed-is-closed.md), what a peer may return to was cut at each census to what it held, plus what was free beyond a sixteenth. That supposes that each byte of a charge needs a byte of room.
But the best feed's charge includes the Loc-RIB, which passes to the next feed while it is away, and needs no room when it passes back. The cut was made at the start of the return, and never undone.

**The fix.** Nothing is forecast. An allowance stays whole while more than a sixteenth is free, and is cut to what the peer holds once that is no longer so (`Payers::name_growing`).

**The tests.** `the_best_feed_needs_no_room_for_the_best_paths_that_pass_back_to_it` fails without it, and so does the case `reconnecting_feed_is_closed_for_growth`, which now also passes with `LEVEL=86`.
`but_other_routes_in_their_place_do_not_take_the_node_past_its_budget` holds the other side.

**The cost.** A returning peer is stopped at the first census beyond fifteen sixteenths, and not exactly there. One that was in a dip while the node was fuller for a time, but under that mark, keeps its allowance, as an absent one always did.

**Wrong guess.** To add the peer's former part of the Loc-RIB to what is free. This was worked through and not built: a peer that returned with paths that never win could have taken that much beyond the mark.
