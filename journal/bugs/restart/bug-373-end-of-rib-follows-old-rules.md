# Bug 373: a slow client's End-of-RIB could lack routes that new export rules allow

**Mended, up to a limit.** Since [the exact export](../../exact-export.md), no marker comes before a route that only former rules kept back.

## No marker among changes that let much through

**Seen.** In `opening_changes_keep_markers_away`, a change every 2 s lets 400 KB through, and the clients read 200 KB in that time. With 36f4078c, three of four had no End-of-RIB after 180 s.

**Cause.** A range that is brought to the present rules gains one quarter of its routes and loses another. So the table is whole only if all ranges get there under the same rules.
That takes 1.2 MB, and an offer ended at 512 KiB. By the next one the rules had changed, and had yet to be compared.

**Fix.** The rules cannot change inside a pull. So once at most 64 pages are awaited, they go in one offer with the marker, up to 4 MiB and the session's share of memory.
The longest step was that size already. Until then a step of the backlog is cut at 64 KiB, so that the client asks again while the rules last.
All four clients then had End-of-RIB 29, 31 and 31 s into the case. The control, whose changes hide nothing, took 26 s.

**Cost.** Small changes wait behind that offer: 12 s in the case, and 42 s for 4 MiB at its rate. The marker is right under the rules of the moment when it is committed, and the client reads it that much later.
Encoding the offer may take eight times the usual work of a step. All this needs two changes of export rules within one round of a first table or a refresh.

**The limit.** Let each change let *R* bytes through that the client lacks, while it reads *r* between two changes, and *B* may be committed ahead of it. If *R* > *r* + *B*, what is committed is never a whole table under the rules in force.
A marker must then wait, unless one of these is given up:

| give up | why not |
| --- | --- |
| a bound on *B* | I9 |
| the whole table | The marker would take routes away that the rules allow, which is the bug below. |
| the present rules, by ending the table under former ones | The client would be announced routes long after a change has hidden them. |
| withdrawing hidden routes before the rest is sent | This would work: the client would lack each route only once. But what it holds would be a union of rules, which a view cannot name, and views are in the hand-over format. |

With `ROUTES=15000`, where 6 MB are lacking, no client had End-of-RIB after 180 s. [P3](../../../docs/guarantees.md) states that limit.

**Test.** The case, which `make test` runs. `rules_that_let_more_through_than_a_peer_reads_keep_no_marker_away_if_the_rest_fits_its_share` checks that the table is whole at such a marker.
It does not guard the fix, as its peer gets a marker with short offers too.

## Why a union of rules is not enough

The last row above was worked through, and not built. Let a range be at index *i* under rules A, and let rules B reveal other routes. One view with the rules "A or B" could be reached in two ways:

| the view's index | what goes wrong |
| --- | --- |
| stays *i* | B's routes are sent as they were before B's command began. That breaks the floor in [the architecture](../../../docs/architecture.md#configuration-changes). |
| moves to the present | A route that only A allows, and that has changed since *i*, must be announced after B has hidden it, or be withdrawn and so be lacking again. In the case, most routes change within ten seconds. |

So the peer would have to hold A's routes as of *i* and B's as of the present: one more index in each range for every change of rules, each with its old values pinned.
Steps, their cache, shedding and the transfer of old values all rest on one index. I did not try that, as its only gain is an earlier End-of-RIB while the operator's changes have yet to end. It is not shown to be impossible.

## A longer last offer

[The patch](../../../experiments/long-last-offer.patch) raises *B* from 4 to 32 MiB. With `ROUTES=15000` all four clients then had End-of-RIB, after about 160 s (one run).
It was dropped, as it only moves the limit, and at a price. What is committed cannot be overtaken: at the case's rate every withdrawal would wait a minute, and five behind the longest offer.
The client reads routes for as long that the policy has since hidden, and one step of the exporter may do 64 times its usual work (I10). Late withdrawals are worse than a late marker.

## In the export of 0.1.0

**Who found it.** A tester of the fix of [bug 341](../export/bug-341-changes-starve-a-slow-client.md), which caused it.

**How it showed.** One `config apply` let flapping routes through while a client was in the closing pass of its first table. End-of-RIB came 20 to 30 s later, without 24 to 78 of those 200 routes (`end_of_rib_follows_old_rules`).

**The cause.** The next closing pass went on where the last was left, although that one ran under the former rules.

**The fix.** The cursor names the rules by which its peer holds all that has been dealt with, and no marker goes out under any others (`TableCursor::conclude`). At a change, both rules are run over each decision that the peer
may have been sent, of the table and of the history (`export/review.rs`). The marker awaits the routes that they treat differently, which are announced or withdrawn as they are then. If the history is too short, it awaits all that have changed
([bug 420](../export/bug-420-lost-reviews-starve-markers.md)). If those are over 1 MiB, or the old rules are gone, the closing pass begins again.

The same rule closes two more ways to such a marker: new rules while a cursor that has no group settles, and the end of a pass under a transition that is over.
A third needed no change of rules. A route was hidden and unproven in one part, and the ordinary pass after it left out the path that came next. Its deferred line was dropped, so the marker took the route. Between parts it now stays.

**The test.** `end_of_rib_follows_every_route_that_the_present_rules_allow`, and `export/tests/markers.rs`. At a marker, the judge again allows only the present rules. It still lets a route be as old as the first part of
its closing pass, which [bug 340](../export/bug-340-bursts-make-closing-pass-long.md) needs: the cursor's last ordinary pass may have left that route out. The judge notes for itself how early that part can have been.

**The cost.** A client in such a pass is sent nothing while the rules are compared, which is one look at the table and the history for its update group ([bug 414](../export/bug-414-reviews-freeze-slow-clients.md)). The history is kept for it meanwhile, within its budget. A change can put its marker off by one more
closing pass, and so can a takeover while routes are awaited. The cursor has three more fields (protocol 9).

**The limit.** No client that is slower than the changes can hold every route in its present shape, and none of them may keep its marker away (341). So after eight changes that have each put one marker off, it awaits only paths
that the former rules hid, as far as the table and the history show. It may then follow a route whose attributes are of former rules. It could lack one only if that was hidden in a state which the history has lost, and is not now, or if changes come faster than they are compared ([bug 420](../export/bug-420-lost-reviews-starve-markers.md)).
While changes keep letting hidden routes through faster than the client takes those, there is no marker. Routes flow all the same. Each change costs up to two ordinary passes before more of them are settled, so this needs far less than 1 MiB a change.
With a change every 2 s, ADD-PATH clients at 100 kB/s waited for up to 147 s, and 184 s under faults, mostly until the changes paused. Changes that hid nothing took 77 s (`opening_changes_keep_markers_away`, and its control).
That wait has no bound, and `rules_that_keep_letting_many_routes_through_keep_no_marker_away` is expected to fail. A takeover while routes are awaited costs one more closing pass each time.
To settle without those passes would hold all other routes up. To strike off what an ordinary pass has sent would need a list with each chunk. Neither was built.
So the bug stays open in part, and `and_for_those_that_have_a_former_shape` is expected to fail. The test before that one has the judge of markers switched off, and asks only that no route is lacking.

**Wrong guesses.** To begin again at the first two changes. That mends the case, and leaves the bug to the third change. That a marker need not await withdrawals: seed 453 of `back_and_forth` had one precede them
(`a_marker_follows_the_withdrawal_of_what_new_rules_hide`).

**A second reader** has since found that what is left [is no limit](../../checked-limits.md).
