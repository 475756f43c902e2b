# Bug 153: `explain` said that no peer had announced a prefix, when it could not know

**How it showed.** In two ways. A node that had just restarted said so of an address inside a route that the cluster had all the time. And while a session's owner was dead, or its heir was taking over, that peer's refused paths were left out without a word.

**Cause.** A Loc-RIB that was still being copied gave no longest match, and the address itself was then explained. And the refused paths were those of whichever nodes answered.

**Fix.** An address is refused with 503 on a node whose Loc-RIB is being copied or is behind, as `show route` is. Each node says which slots it has accounted for, and an explanation names the owners of the others in `silent_nodes`. The text and the page then say that it is incomplete.

**Tests.** `a_node_without_the_table_explains_no_address` and `an_explanation_says_so_if_it_may_lack_a_path` in `stratus/src/api/tests/showing.rs`. The Loc-RIB that is behind has no test of its own here.

**Cost.** The answer to `Offers` lists slots, and the JSON has one more field.

**A second reader** cut off all copies of a session on seven real nodes. The command said that it was incomplete, with a path and without, and no longer once the session had been given up. The page's function was run by itself on those answers and on whole ones,
but not in a browser. `answers_are_whole_with_one_node_and_after_a_drain_or_a_death` shows that neither the warning nor a 503 stays. The case `stale_node_answers` passed.
