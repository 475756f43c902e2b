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

## With 8,000 terms

**How it showed.** With paths of 4 ASes, nodes were taken out four times for faulty links, and a change took 27 s. With 950 ASes a change took over 30 s.

**Cause.** A frame of the feed is acknowledged once all of it has been imported, and the sender's own acknowledgements wait unread behind it. So each end could find the other overdue. Pacing does not wait for a node that is
silent, either. And a session's credit was in bytes, whatever they cost: the 64 KiB that it starts with were 640 such UPDATEs.

**Fix.** A node whose import has used up a step tells those whose frames wait, and does not blame them (`mesh/channel.rs`). A session's credit is bounded by what its import policy can make of a byte at worst
(`session/progress.rs`), and so is its window's lead. With 8,000 terms it lies between 200 bytes and 13 KB, so the rest waits at the customer. The slowest change then took 0.7 s and 0.5 s.

**Tests.** `a_node_that_is_busy_with_a_frame_is_no_faulty_link_from_either_end` and `a_long_policy_keeps_acknowledged_input_short_whatever_was_earned_before`.

**Cost.** A peer whose policy has over about 200 AS-path terms, or 1,000 others, has less than 512 KiB of credit even for cheap input, which slows it between far sites. For a far peer's 8 MiB that begins at a sixteenth of those.
A window is still two segments at the least, so each such customer can keep 3 KB of its routes before other peers' changes. A frame that only acknowledges has one more value for its number, which older nodes ignore.

**A second reader** reran the three cases, which passed, and saw both tests fail without the fix. With eight such customers, other peers' changes took up to 4 s and their withdrawals 7 s, and no node was taken out.
The rest of saying "busy" was only read. A node says so only after a step of import that got on, and acknowledges nothing by it, so I8 is untouched. A dead feed is still reported, but only once the frames that had come over it are imported.

These single runs on four cores show what the cap costs. One peer sends a million routes, which the policy's first term accepts:

| AS-path terms | delay between nodes | without the cap | with it |
| --- | --- | --- | --- |
| 400 | none | 2.0 s | 2.2 s |
| 4,000 | none | 1.7 s | 2.3 s |
| 400 | 25 ms | 33.6 s | 32.6 s |
| 4,000, and 240,000 routes | 25 ms | 12.9 s | 38.5 s |

The client had them all within about 3 s of the peer's last write.

## Shards that move import everything again

**How it showed.** A customer with 8,000 terms sends 60,000 routes, all rejected, and falls quiet. A node is restarted, and another peer's changes took 82 s (`long_path_filter_restart`). No session ended.

**Cause.** A shard's new owner may not decide until it has read all the shard's routes (I7), and a session keeps those as they came. So the policy runs again, once for each attribute set in each shard.
Here that is nearly once for each route, and a third of them move. Each run tried all 8,000 expressions, which by that count took 4 ms.

**Fix.** A policy with 16 expressions or more has an index (`policy/path_index.rs`). Each term is listed under some words, such as ` 64500 $`, of which any path that it matches must contain one.
One pass over a path finds the words, and only those terms are tried. Their expressions still decide, so I6 holds as before, and nothing has changed in when a shard may decide (I7, I8). Export policies have the index too.

Another peer's slowest change, in single runs on four cores. The clock starts when the command that makes the fault returns:

| | before | now |
| --- | --- | --- |
| a restart | 82 s; over 100 s | under 0.1 s |
| the customer's node is killed | 93 s | under 0.1 s |
| the import policy changes | 11 s | under 0.1 s |
| a restart, and each route has a path of its own | not run | under 0.1 s |
| a kill, with 24,000 terms and 100,000 routes | not run | under 0.1 s |
| a kill, with 8,000 terms on communities, or on prefixes | not run | 0.9 s; 2.8 s |

**Tests.** `terms_that_name_other_ases_cost_a_path_no_steps` and `a_path_is_held_only_against_the_terms_that_name_its_ases`. That no verdict changes is checked by `no_expression_that_matches_is_ruled_out`, with random expressions,
and by `a_long_policy_keeps_its_order_and_sees_what_is_prepended`. The index would have spared `one_long_path_is_held_…` its steps, so that test now has expressions that cannot be ruled out.
`FORM=unnamed` does the same for the cases.

**Cost.** Each expression of such a policy is parsed twice. `config` now names `aho-corasick` and `regex-syntax`, which `regex` already brought. Steps and credit are still reckoned by a policy's worst case. No format changes.

**What was weighed, and not built.** Remembering each set's verdict helps only where a set has many prefixes, and its peer chooses that. To decide without that peer's routes would withdraw those that are accepted.
In one automaton for all the expressions, every state would hold a part of each, as they all loop over the middle of the path.

**A second reader** read the index for a term that it could wrongly rule out, and found none. `terms_that_name_other_ases_cost_a_path_no_steps` failed without it. A longer run of the random expressions did not finish.
The results that are kept between slices had a weak name: [bug 142](../export/bug-142-colliding-path-passes-a-filter.md).

## Terms that can match without their own ASes

**How it showed.** An expression such as `_64500$|^$` was still tried on every path. With 8,000 of those the restart took 79 s in one run, and over 100 s, when the case stops waiting, in another (`FORM=unnamed long_path_filter_restart`).

**Cause.** No word is in all its matches. In `^64066(_64066)*(_64500)?$` only the customer's AS is, which rules nothing out.

**Fix.** The parts that need rare words are cut out, and the term is listed under those words and under its *rest*, here `^$` or `^64066(_64066)*$`. A rest that 16 terms share is tried once for all of them.
The terms' own expressions still decide. In single runs that restart now took under 0.1 s, and so did `FORM=optional`.

**Tests.** `nor_do_they_if_all_match_the_empty_path_too` and `so_it_is_if_they_can_match_without_those`. `nor_is_one_whose_rest_is_shared` checks with random expressions that no verdict changes. It passed 3,000 of them, and fails if an optional part is taken for a needed one.
`one_long_path_is_held_…` needs terms that cannot be ruled out, so each now has a rest of its own. Its limit is the same. `FORM=unlike` does that for the cases.

**Cost.** Up to 16 more expressions for each path, and more work when such a policy is compiled (see below). `config` now names `regex-automata`, which `regex` already brought. No format changes.

**A second reader** held the index against trying every term, with 13,000 random policies and 150 paths for each. **No term that matched was ruled out.** Of those policies 10,500 had rests, and 1,300 all 16.
The expressions had alternatives, anchors, word edges, classes, flags, and counted and lazy repetition. The paths had sets, empty segments, 65 beside 650, and 4-byte numbers, or were empty. No path holds a confederation's segments.
`nor_is_one_whose_rest_is_shared` passed 60,000 more cases. It now has a fixed seed, with which it fails if rests are not tried, or an optional part is taken for a needed one.

One fault was found, in the time to compile: each level of an expression read all those below it again. Now only six levels are looked into, and what is deeper stays in the rest (`what_is_nested_deeply_stays_in_the_rest`).
The time to build the index, in single runs:

| terms | without rests | with them | with six levels |
| --- | --- | --- | --- |
| 8,000 that end in `\|^$` | 0.15 s | 0.24 s | 0.24 s |
| 100 of 3,000 ASes each | 0.5 s | 0.7 s | 0.6 s |
| 100 of 200 ASes, in 100 nested groups | 0.4 s | 34 s | 2.7 s |
| 20 of 3,000 ASes, in 100 nested groups | 1.8 s | not finished | 12 s |

`FORM=unnamed` and `FORM=optional` passed again. Such nesting still takes up to seven times as long as it did. Sixteen rests that each repeat something 3,000 times took 4 MB, some 12 MB more once used, and 12 ms for a path of 950 ASes.
That is about what 16 of their terms take, and is spent again in each slice, whose count leaves it out.

## One path in many shards

**How it showed.** Terms that have a rest of their own, or one beyond a policy's first 16, are tried on every path. With 8,000 of those the restart took 82 s (`FORM=unlike long_path_filter_restart`).

**Cause.** The peer had sent only 1,200 paths. But a shard that moves reads its routes by itself, so each path was held against all the terms once more in each shard.

**Fix.** A node remembers for each path the longest stretch of terms whose expressions it has missed, and the next run skips that (`policy/misses.rs`, `rib/known_misses.rs`). This holds whatever the expressions are like.
It is no verdict, and depends only on the path and the policy, whose keyed hash names it. A term that prepends ends the skipping. Nothing has changed in the order of input, or in when a shard may decide (I7, I8).
In single runs another peer's slowest change then took under 0.1 s after the restart, as much after a kill, and 3.7 s after a change of the policy.

**Tests.** `a_path_that_comes_again_is_not_held_against_the_terms_that_it_missed` fails without it. `to_skip_what_a_path_has_missed_changes_no_result` fails if the skipping goes on after a prepend.
A second reader added `what_import_remembers_of_paths_changes_no_result`, which holds random policies, their versions, AS sets and torn notes against an import that remembers nothing. It found no difference in 406 seeds, of which it keeps six, and it caught each of eight planted mistakes.

**Cost.** Under a policy with 64 expressions or more, each set's path is hashed. The table takes up to 1.1 MB on a node, and is emptied when it has 57,344 paths. No format changes.
On four cores, 500,000 routes with paths of their own took 1.1 to 1.2 s under 400 terms before, and 0.8 to 1.1 s now. An ordinary load of 1.2 million paths took 2.1 to 2.5 s, and now 2.0 to 2.3 s. Those are four runs each.

**What was weighed, and not built.** The case's rests are letters, which no path has. To drop those would pass it, and help no real policy. One automaton for all rests would help only that kind of term.

## Open: many paths, and terms that the index cannot rule out

A node must still try such terms once on each path that is new to it. With 8,000 of them and 40,000 paths the restart took 51 s (`FORM=unlike PREFIXES=1 UPDATES=40000 long_path_filter_restart`).
A path that contains the words of thousands of terms, and matches none, costs as much. A stretch ends at any term that is not missed for its expression, and only the longest is kept.
Terms on communities and prefixes have no index either, so by the times above they would pass 30 s with some 650,000 routes or more.
Only `max_prefixes` bounds that work. A fix for any policy needs copies that know what import made of a route.

**What is still open, in short.** After a node has failed, the shards that move import all their routes again, and decide nothing meanwhile. That is slow if thousands of terms must be tried on each route: those on prefixes or communities, those whose ASes are all in its path, and those that can match without their ASes, each in a way of its own. Expressions that a path has missed are mostly not tried on it again. With 8,000 of the last kind and 40,000 routes, each with a path of its own, others' changes waited 51 s.

## With standby shards

That case now passes: in one run another peer's changes took under 0.1 s, as a shard's standby has imported its routes already.
The wait returns if a node dies before its shards have standbys again. With `twice`, a second node dies 10 s after the restart, and changes took 66 s.
By reading, it is the same while memory has no room for standbys, or just after a change of import policy.

## Nodes share what paths have missed

**Cause.** What a path had missed was known only to the nodes that had imported it, and a restarted node knew nothing.

**Fix.** All nodes of a generation name paths alike. So each now tells the others what it has found, at every tick, and tells a node that enters service all that it knows (`rib/known_misses.rs`).
That is still no verdict: it depends only on the path and the policy. In one run of `twice`, another peer's changes then took under 0.1 s.

**Test.** `nor_is_one_that_another_node_has_tried`, and the case.

**Cost.** One more message between nodes, of 12 to 15 bytes for each path and node, only under a policy with 64 expressions or more. Every node's table now has all paths, so it is emptied sooner.

**Left.** The table holds 57,344 paths (`nor_if_sixty_thousand_other_paths_have_come_since` is expected to fail). It does not help with terms on communities or prefixes, or just after a change of import policy.
A fix for all of those would let a shard decide its other routes while the costly ones wait. That changes what I7 and the withdraw barrier rest on, and was not tried.
