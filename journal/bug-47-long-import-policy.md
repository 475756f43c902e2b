# Bug 47: a long import policy had nodes taken out

**How it showed.** A customer's policy had 4,000 AS-path terms, and its routes long paths. Nodes were taken out again and again, and other peers' changes waited for
over 30 s (`testing/cases/long_path_filter.py`).

**Cause.** A step of import counted each attribute set once, however many terms read it, and could end only between two sets. A whole run of the policy was one unit of work
for the watchdog. And each term spelt the path out anew.

**Fix.** A step counts what the terms read, and can end after any route. A path that is too long even for that is held against the expressions in slices first, and
the run then uses what those found. Each expression is a unit of work, and the terms share the path's text.

**Test.** `a_step_of_import_counts_the_terms_of_the_policy` and `one_long_path_is_held_against_a_long_policy_in_several_steps`.

**Cost.** `config` now depends on `guard`. Routes that come from the same node behind such a path still wait for it, as far as that peer's credit reaches.

**A second reader** reran the case at its own size, and it passed. The larger ones were not tried.

## Open

The case passes at its own size, with other peers' changes 0.3 s late at most. With 8,000 terms it does not. With paths of 4 ASes, nodes were taken out four times, for faulty links, and a change took 27 s. With
950 ASes no node was taken out, but a change took over 30 s. Each was run once, and both are in `testing/cases/list.txt` as open.

We think that steps are short now, but that the feed between two nodes is one queue, and a session's least credit is counted in bytes, whatever they cost to import. A frame is also acknowledged only when all of it has been
imported, so its channel looks overdue. The next thing to try is a credit that falls with the cost of the peer's policy.
