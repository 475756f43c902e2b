# Open: bug 111, a feed that churned paid for a peer that slowly varied its paths

**How it showed.** As in [bug 25](bug-25-second-path-bill.md), a peer gave its losing paths ten sets, but the feed replaced three paths of its own for each of those. The feed was closed (`blamed_feed churn`).

**Cause.** What no new route explained was blamed on those who were announcing, by their numbers of paths. And before that, a feed that had itself grown by a 64th of the damage got all of it.

**Fix.** The Loc-RIB says who made the growth. A decision with several peers' paths counts against the paths that are new in it, and for those that leave it when it ends.
A feed that churns ends as many as it makes. Where one peer's path takes the place of another's, either may have caused it, so that counts only against a peer that is announcing.
What is left goes by the numbers of paths as before. A silent peer pays for none of it.

**Tests.** `copies_count_against_the_peer_that_varies_its_path_and_not_one_that_churns` and `nor_if_it_churns_faster_than_the_other_varies_or_grows_a_little_meanwhile`.

**Cost.** When such a decision begins or ends, its paths are sorted and compared with the other's. Nothing changes between nodes.

**Wrong guess.** To charge the copies of a set to the other peers in its decisions, whoever changed. One long set on all of a feed's prefixes would then be the feed's to pay for.

**Not covered.** The Loc-RIB looks the same whether a path was displaced or withdrawn. By reading, two addresses that in turn displace a churning feed and withdraw could shift blame to it.
A feed with sets of over a kilobyte pays for their copies, as oversized. And who adds paths last pays, also if others had prepared the ground.

**A second reader** found that a feed which churns does not always end as many as it makes. When two feeds have a route that flaps, the slower makes the joint decision, and the faster ends it.
So the slower feed's sum only rose, and it was closed for a later peer's copies, also in the plain form of [bug 25](bug-25-second-path-bill.md). This was shown with the blame's own tests, and not on real processes.
Now the sums shrink to what joint decisions have really grown by. And that growth goes first to those who made it and whose own routes have grown, up to 64 times as much.
`a_feed_does_not_pay_for_having_been_the_last_to_announce_routes_that_flapped` fails without this.

**Still open.** If such flaps go on while a peer varies its paths, more slowly and with no new routes, the slower feed still pays. `nor_if_they_go_on_flapping_while_another_slowly_varies_its_paths` is expected to fail.
We worked three rules through on paper, and built none. To refund whoever made a decision charges a feed again for its churn. To count single decisions too moves the drift to shared sets.
To take the excess from the busiest peer lets the other shed its blame by churning.
