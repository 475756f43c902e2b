# Bug 25: a feed paid for another peer's losing paths

**How it showed.** Clients were sent two paths. A peer announced worse paths to a silent feed's prefixes, and the feed was closed for its growth (`second_path_bill`).

**Cause.** A ranked decision was charged as a whole to the peer of its best path. The same went for the paths of other locations.

**Fix.** Each path is charged to its own peer. That is not enough by itself: ten sets of the attacker's make ten decisions of each of the feed's, and each holds a copy of the
feed's attributes. So the growth of decisions that have several peers' paths counts against those of them whose own routes have grown, in proportion.

**Tests.** `each_path_of_a_decision_is_charged_to_its_own_peer`, for a second path and for a location, and
`a_silent_feed_does_not_pay_for_the_copies_that_anothers_paths_make_of_its_own`.

**Cost.** Applying reads the paths of a ranked decision when it comes into force and when it goes.

**Wrong guess.** To charge the peer whose change made the decision. The feed would then pay for all as soon as it changed its own attributes.

**Not shown either way.** Where no peer's own routes have grown, each still pays for the copies of its own paths.
