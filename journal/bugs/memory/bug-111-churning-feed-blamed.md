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
Now the sums shrink to what joint decisions have really grown by.
`a_feed_does_not_pay_for_having_been_the_last_to_announce_routes_that_flapped` fails without this.

**A third reader** showed on real processes that the slower feed still paid if such flaps went on while a peer varied its paths (`blamed_feed flaps`).
Now each joint decision also remembers who made it, and one that only takes another's place, at about its size, keeps that maker. Those sums cannot drift, as they add up to what is in force.
What peers have made beyond the real growth is taken first from those who have no decisions to show for it. Without drift nothing changes.
The tests are `what_a_peer_has_made_stands_however_others_flap_or_churn` and `nor_if_they_go_on_flapping_while_another_slowly_varies_its_paths`. It costs four bytes for each decision of a table that has joint ones, which are not counted.

For a while, growth went first to those whose own routes had grown. That rule is gone, as a slower feed with some new routes had its drift counted first (`nor_if_it_has_some_new_routes_besides`).

**Still open.** A feed that withdraws a route and announces it again becomes the maker of its decision. So if two feeds keep flapping the very routes that have the copies, the slower can still pay.
`nor_if_two_feeds_flap_the_very_routes_with_the_copies` is expected to fail. By reading, so it is if the peer, among such flaps, only lengthens its paths a little at a time.
We worked other rules through on paper. To settle among the peers of each decision fails where all three share it. To remember decisions that have ended fails when a flap outlasts that memory.
To count only replaced paths misses a peer that withdraws first. And to take the excess from the busiest peer lets the other shed its blame by churning.

A fourth reader only read the rule of makers and its tests. It changes no decision, and nothing that crosses between nodes. Nothing was found.

**A further attempt** gave a real Loc-RIB 240 prefixes from two flapping feeds and a peer that varies its paths, and worked out three more signals beside it, each with perfect memory. The code was not kept.
The table has how much of the growth each signal puts on that peer, and on the slower feed, in percent. The present rule of makers put over 100 on that feed in every row.

| | who first made the decision | replaced paths only | paths that differ from the baseline |
| --- | --- | --- | --- |
| a 24th of the routes is down at a time | 100, 0 | 104, 0 | 104, 9 |
| and the peer withdraws first | 100, 0 | **0, 0** | 104, 9 |
| or the feed comes back with other attributes | **6, 104** | 104, 0 | **104, 115** |
| half are down at a time | **61, 50** | 100, 0 | **200, 222** |
| and the peer varies only those | **11, 100** | **0, 0** | **200, 222** |

Each fails in some row, and all in the last. There the copies really are made by the feed's announcements, and only what it had sent before its withdrawal tells it from an attacker.
Two ways are left, and both are new designs. A decision could name its paths and not copy them, so that little is left to blame. Or a sample of prefixes that shared a decision at the baseline could show whose paths now tell them apart.

**What is still open, in short.** When memory is short, and two feeds keep flapping the very routes whose paths a third peer varies, the slower feed can be closed for that peer.

**No further rule is in sight.** In the last row of the table, the feed's and the attacker's messages since the baseline can be swapped without changing any decision, so nothing that is worked out from decisions tells them apart.
The two new designs above remain untried. A pause does not replace the blame, as the copies stay while their routes do.
