# Bug 1803: a policy cost all of its terms for each route

**How it showed.** With 10,000 export terms of one community each, changing 20,000 routes took 22 s, and 20 to 45 times the processor time of 1,000 terms. No route was wrong.

**Cause.** Each route was held against every term, and each term's set was several cache misses away. Export also cut its steps by the number of terms, and encoded again what it had cut off.

**Fix.** [An index of the terms](../../term-index.md). Steps are now cut by the terms that a route of that size can find in it.

**Left.** A peer's receive window still goes by the worst that its import policy can take, and so stays small behind thousands of terms.

**Test.** `a_route_is_held_only_against_the_terms_that_name_what_it_has`, and `the_index_changes_no_result_and_the_estimate_covers_the_terms_that_match`.
