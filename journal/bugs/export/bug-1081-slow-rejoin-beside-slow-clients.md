# Bug 1081: beside slow clients, a restarted node takes minutes to rejoin

**Found** by a black-box check with 2,870 clients, of which 1,800 read slowly. Exact views brought it, and it is the slow joiner of [bug 497](../sessions/bug-497-growers-get-bystanders-closed.md).

**Seen.** A restarted node was ready after about 150 s. The next death then delayed routes by up to 27 s.

**Cause,** by a trace of that workload, cut to 600 clients and 400,000 prefixes on four cores. Each view was told as its difference from the present, so the bytes grew with the number of slow clients.
The joiner fetched 218 MB in 19,326 pieces for 13 MB of old values, and merging them took it 14 s. No piece came too late.

**Fix.** A question names the missing views of all copies from one owner, and a sample of the views that the joiner has. The answer lists a route only where its value differs from that of the next later view
(`loc_rib/transfer.rs`). So one lot of copies costs the old values once at most, and later lots less. A view that has shed values, or has skipped part of the log, is not referred to.

| | before | after |
| --- | --- | --- |
| that workload, from the restart until settled | 51 s, and twice not within 57 | 31, 33 s |
| what the joiner fetched in it | 218 MB in 19,326 pieces | 66 MB in 351 |
| `rejoin_beside_slow_clients.py` | not within 30 s | 5 s |

The four cores were full, on a busy machine, and the runs were not made in turns. In the run of 33 s, 14 passed before the first slot was ready. The full workload was not run again.

**Not tried.** To have the joiner fetch and keep all of an owner's past before its first slot. That sends less, but keeps views that no session of its own names.

**A wrong guess.** The first version wrote two undo entries for each told view, and left the joining of them to tidying. That could not keep up, and 32 MB of old values became 86. A value now also stands for the unknown indexes below its view.

**What that left.** A piece carried each decision that it names. If one origin AS has the whole table, routes with equal attributes are scattered over all pieces. The case's first table was like that, with AS paths of 800 bytes:
the joiner fetched 577 MB, and settled after 16 to 24 s. The clients then needed over 30 s to read their tables, which were right in the end. The case now has many origins.

**Cost.** The messages have changed (protocol 15). A question takes up to 60 KB.

**Test.** `rejoin_beside_slow_clients.py`, and `a_joiner_is_told_what_many_peers_hold_in_a_few_times_the_bytes_of_the_oldest`. The searches of the Loc-RIB and of export now tell several views at once.

## One origin

**Fix.** A piece now only names the decisions that its joiner has merged before, by 16 bytes (`loc_rib/told.rs`). The joiner finds them in its own table, so it keeps nothing more. If it has freed one since, the piece counts as late,
and the donor forgets what it has told. In the audit's growth attack, 3 pieces of 465 were late for any reason.

With `ONE_ORIGIN=1` the cluster settled after 12.4 and 13.0 s, against 29.1 s before (four busy cores, not in turns). In the first of those runs eight clients had not read their tables 30 s later, but were
within 13% of them. One Python process parses all twenty, which is the likely cause. The second run passed.

**A wrong guess.** The first version remembered decisions across families, whose tables each store their own. The search of export found that.

**Tests.** `a_decision_whose_routes_lie_in_many_pieces_is_sent_once` and `a_piece_that_names_a_decision_which_the_joiner_has_freed_is_late`. Both searches now name decisions too.

**Cost.** The messages have changed (protocol 17). A donor keeps up to 1.1 MB for each joiner, and both hash each decision of a piece. Beyond 57,344 decisions, the further ones are sent whole each time.
