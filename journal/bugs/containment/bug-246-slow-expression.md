# Bug 246: a slow AS-path expression was taken for a loop, and an honest upstream was quarantined

**Who found it.** A tester of policy.

**How it showed.** An export policy had one expression with 2,000 ASes, as `_A_|_B_|...`. An upstream of another group passed on eight routes with paths of 900 ASes. It was quarantined for "an endless loop in export", and every client lost its routes.

**The cause.** A search by the `regex` crate is linear in the path, but also in the expression, once its cache thrashes. One search was one unit of guarded work, and took over 100 ms.

**The fix.** A search has a cost that is known when the configuration is read. A path's text has fourteen different characters, so each expression becomes a table (`policy/automaton.rs`), and a search is one lookup for each character.
Branches that begin alike are merged first, or the table would take quadratic time to make. There is no cache any more, and nothing is allocated.

A table may take only so much time and memory for each character of its expression. Without one, the general engine searches as before, but the watchdog leaves that search alone, and import and export count its states.
With over 2,048 states it is refused, with a remedy. A saved one still starts, and is as slow as it was.

**The tests** are `a_long_list_of_ases_is_one_lookup_for_each_character_however_it_is_written` and `an_expression_without_a_bound_is_refused_and_a_saved_one_has_its_cost`, and the case `slow_expression_quarantines_upstream`.
`a_table_agrees_with_a_general_engine` holds the tables against the `regex` crate.

**The cost.** Some valid expressions are refused, such as a hundred alternatives like `_A_.*_B_`, which need a term each. Many terms that each have dozens were still too costly, until [bug 334](../answers/bug-334-general-search-takes-nodes-out.md) did away with the general engine. A filter of 20,000 lines of `bgpq4` keeps 135 MiB in use instead of 410, which narrows bug 275.

**Wrong guesses.** At first every expression could have 4,096 rows, any other was refused, and a saved one was searched with no cache. A tester of the fix showed that 3,000 short terms that count hops
then took so long to read that all sessions ended (`short_filter_ends_sessions`, `short_filter_is_slow_to_read`), that `(_A)+$|...` was refused, and that a saved one took minutes over a plain table.
`a_short_expression_never_gets_a_large_table` guards that. The first also showed that a change goes into the log although no node has finished reading it, and the workers then read it themselves. That may be the cause of bug 276.
