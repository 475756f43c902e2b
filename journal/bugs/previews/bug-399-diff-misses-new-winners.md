# Bug 399: a change of IGP cost said "No session is reset", and the upstream that then won was closed

**Who found it.** A tester of the operator's tools.

**How it showed.** Two upstreams sent the same prefixes, the loser with 2 KB of communities on each. When the winner's cost was raised, or it was disabled, the other was closed for want of memory.

**The cause.** A path that wins is also in every Loc-RIB. The forecast had a rule for each way in which routes were known to grow (bugs 259, 260 and 392), and none for this.

**The fix.** One bound takes the place of those that looked at what is refused or stripped now: all that peers have sent comes in and wins, so a node may have it twice more. It is asked for every change of import or of IGP costs,
and for any that ends the session of a peer with routes.

**The test.** `the_routes_that_are_refused_stripped_or_outranked_may_be_the_heavy_ones`, `the_end_of_a_source_lets_other_paths_win_and_that_of_a_client_does_not`, and the case `diff_misses_new_winners`.
The older tests of the forecast still demand every warning that they did. Those that demanded none now do so with more memory.

**The cost.** On three nodes `May end` comes from about a fifth of the share on, and earlier on more nodes. A change that ends a session asks every node once more.

**What is left.** Any end of a source's session has the same effect. `peer clear` said nothing of it, which was [bug 423](../deciding/bug-423-clear-lets-heavy-paths-win.md).
