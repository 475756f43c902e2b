# Bug 112: a feed paid for best paths that another peer handed back

**How it showed.** A peer hid a feed behind better paths with one short set, which freed a quarter of the share for routes. It filled the share to 72%, and withdrew those paths. The silent feed was closed
for its growth, and the peer stayed (`blamed_feed hidden`).

**Cause.** Best paths that change hands were excused only as far as the Loc-RIB did not grow by it.

**Fix.** Each account counts what has passed to it with others' best paths. That is not its growth, unless its own routes have grown too. If it takes the share beyond seven eighths, those pay who have added most since it was half full.

**Tests.** `a_feed_does_not_pay_when_a_peer_that_has_taken_the_room_stops_hiding_its_paths` and `what_passes_with_a_best_path_is_told_from_what_is_new`.

**Cost.** Two additions when a prefix's best path changes its peer.

**Wrong guess.** With our first fix the case still failed in about half of its runs. An account that had been closed kept its sums for the next peer that got its place.

**Not covered.** What a feed has itself added since the share was half full still counts, also when it comes back in this way.

**A second reader** found that the new rule fired for any amount. With the share beyond seven eighths, a backup feed that inherited a few best paths had the peer closed that had added most since half.
That could be an honest feed which had loaded long before, also when only a dead node's work had filled the share. Now what has changed hands since three quarters must be over 256 KiB, over all other growth since then,
and over half of what is missing. `a_few_best_paths_that_change_hands_do_not_close_a_feed_that_has_loaded` shows it.

A third reader only read that rule, and changed nothing.
