# Bug 25: a feed paid for another peer's losing paths

**How it showed.** Clients were sent two paths. A peer announced worse paths to a silent feed's prefixes, and the feed was closed for its growth (`second_path_bill`).

**Cause.** A ranked decision was charged as a whole to the peer of its best path. The same went for the paths of other locations.

**Fix.** Each path is charged to its own peer. That is not enough by itself: ten sets of the attacker's make ten decisions of each of the feed's, and each holds a copy of the
feed's attributes. So the growth of decisions that have several peers' paths counts against those of them whose own routes have grown, in proportion.

**Tests.** `each_path_of_a_decision_is_charged_to_its_own_peer`, for a second path and for a location, and
`a_silent_feed_does_not_pay_for_the_copies_that_anothers_paths_make_of_its_own`.

**Cost.** Applying reads the paths of a ranked decision when it comes into force and when it goes.

**Wrong guess.** To charge the peer whose change made the decision. The feed would then pay for all as soon as it changed its own attributes.

**A second reader** broke it. The other peer first announced its paths all alike, and then only varied them, against a feed with sets of 700 bytes. No table grew, and the feed was closed (`second_path_varied`).
Now growth that new routes cannot explain goes to those who were announcing while it came about, by their numbers of paths. The new case then passed three times of three.
The test is `nor_does_it_or_a_newcomer_if_the_other_only_varies_the_routes_that_it_has`. It costs a count for each path that is imported.

A feed that replaced paths faster than the other peer varied them got most of that blame: that is [bug 111](bug-111-churning-feed-blamed.md).
