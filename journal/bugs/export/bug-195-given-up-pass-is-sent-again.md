# Bug 195: a pass that is given up is sent again

**Mended** by [the exact export](../../exact-export.md): each range names the rules under which it was sent, so no pass is given up. What follows is about the export of 0.1.0.

**How it showed.** A client stalls in its first table, and a change gives it another location or export policy. When it read on, it was sent again what it already had, also where nothing differs.
`ONLY=asleep-join,apply,pause,leader overlaps.py 2 3 8`, and seed 3, mostly failed for that, also without the pause. The repeats were of the same path with the same attributes, no session ended, and the tables ended right.

**Which promise.** O25: a change of costs and locations sends only what differs. It is also a repeat in the wide sense of B2, which `overlaps` checks.

**Cause.** No more routes may go out under rules that have ended ([bug 189](bug-189-pass-outlives-its-rules.md)), so the cursor gave the pass up, and forgot how far it had come.
After a first table, or a pass from one update group to another, the whole table followed. After any other pass, all that had changed since the last whole one did.

**Fix.** The pass goes on, under what the two update groups have in common (`rib/export/common.rs`). It deals with the entries of which both are sent the same, skips the others, and has no End-of-RIB.
The peer then holds the former, on either side of the point where the rules changed, so that point need not be kept. The next pass sends the others, and takes nothing of them as known.

The cursor names that common group by a fingerprint like any other, so no format changes. Its top 16 bits are those of the former group: copies keep that group, and a new owner finds the pair again.
A node that cannot, or one of an earlier release, sees a name that it does not know, and sends the whole table. No earlier release was run against such a cursor; a node that knows neither group was.

**Tests.** `a_new_location_repeats_nothing_of_a_first_table` and `a_pass_that_has_outlived_its_rules_is_not_sent_again` each saw 10 repeats. `export/tests/common.rs` has changes that do alter some routes,
a takeover at each step, a rollback, and a new owner that knows neither group. Three more random models change rules inside passes, one of them under a quarantine. `overlaps` passes with both seeds.

**A second reader** broke it. A change, its rollback just after the common pass, and the same change again inside the next pass made a pass from a common group to itself.
That is a pass of changes, which took what had been skipped as sent: a route that the new policy forbids stayed for good. Such a pass is now given up (`a_change_that_is_rolled_back_and_made_again_leaves_no_stale_route`).
No model had found that, so `back_and_forth` was added, which does. It also showed a cursor behind the horizon being refused one pull late. Run under a quarantine, it found [bug 206](../containment/bug-206-last-path-after-a-release.md), which is older.
With the stale route mended, 6,000 seeds of `back_and_forth` passed, and 4,200 and 25,000 of the other two. With all three mended, so did 200 seeds of the simulator, `overlaps` and `sleepers`.
A third reader found nothing more. `export/tests/sequences.rs` enumerates four changes: all 65,536 sequences passed on a quiet table, and over 100,000 of the far more with churn, a refresh, a takeover or a quarantine. So did 5,650 of the 34,992 that change import and export together (`tests/rules.rs`). Without the guard above, its third case fails.

**Cost.** One more look at the table for such a client, in a pass that shares no encoder and runs both policies. What the change alters, withdrawals too, comes after the rest of the interrupted pass, and no longer mixed with it.
A route that differs is sent as if nothing were known of it, which can be a needless withdrawal, or a repeat if only its source differs. With ADD-PATH all its paths are sent, and so are those of any large decision.
A pass of changes that is given up after all, or is taken over by an earlier release, now costs the whole table, where it could cost only those changes.

**What is left.** A pass is still given up, at the cost of one more table at most:

- if the rules change again before it is finished (`a_second_change_in_the_same_pass_repeats_nothing` is expected to fail). Common groups could be nested, but a new owner would have to search for three or more.
  A change of import or of costs that is still going through the table counts as several.
- if it is a pass of changes for a client with ADD-PATH (`a_pass_of_changes_with_path_ids_goes_on_too`, likewise). To skip an entry has all its paths sent again, so a change in the number of paths would repeat the whole table.
  To skip single path ids could take a client's last path before it has the next (I8).
- if it is a closing pass or a refresh, which must skip nothing, or follows a rollback as above.

**Wrong guesses.** That the leader's pause had a part in it. That the cursor would have to keep the position of the pass, and so change its format.
That a common pass which is given up could fall back to the former group: the models found repeats after a rollback where they allow none, and it was taken out.
That the fix left the stale route of a model's seed 4008. That model swept further than every node had come, which no real node does, and now keeps to that rule. It did lead to [bug 203](bug-203-cached-pass-in-a-gap.md).

**Prompt clients.** Their repeats were traced on real processes, by logging why the encoder took a route as unknown. Nearly all have one cause. A pass of several chunks leaves out a route that changes before its turn,
and the next then knew nothing of *any* changed route. A change of import or costs has thousands decided again that look the same to a client, so those were repeated.
Now a cursor that is blurred in a change keeps the index of its last exact pass, and one former update group (`Certain` in `export/pass.rs`, protocol 9). A decision that is no newer was never left out, and is held if both groups send it alike.
`a_route_that_a_change_of_rules_leaves_out_has_no_other_repeated` saw 200 repeats without that. With three changes a second and paths of 3.6 KB, `STRICT=ids ONLY=apply PACE=0.3 WIDE=6 history.py 4 3` had 3,100 repeats in 319,000 messages,
where it had 11,200 in 236,000 (one run each). It still fails. Left are routes that change twice while the cursor is blurred, and a second change of group before an exact pass.

**Slow ADD-PATH clients** are not mended. They get all paths of a changed route again, since nothing says which they hold. The same index would not help: the history is not kept for a client that is over 4 s behind,
and a closing pass sends routes ahead of any index. Only a record of what each peer holds would end all repeats, and that is a table for each session, which I9 forbids.

**What is still open, in short.** A client that is partway through a table or a backlog when its location or export policy changes can be sent routes again that it holds, at worst the whole table. It takes a second change before the client has caught up, a change of import or costs that is still under way, ADD-PATH, a refresh, an End-of-RIB that churn has delayed, or a takeover by a node of an earlier release.

**A last look.** Nothing was tried, as no small correction was seen: each case left needs nested common groups, or a record of what each peer holds.
