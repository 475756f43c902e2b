# Bug 423: `peer clear` of a source has the next winner closed for memory, and names nobody

**Who found it.** The author, from what was left of [bug 399](../previews/bug-399-diff-misses-new-winners.md).

**How it showed.** Two upstreams sent the same prefixes, the loser with 2 KB of communities on each, and routes took 42% of their share. `peer clear` of the winner said only "Cleared", and the other was closed 0.4 s later (P7).

**The cause.** `peer disable` asks the forecast, as a change of configuration. `peer clear` is none, and did not.

**The fix.** It asks the same forecast first, and its answer names the sessions that may end, as that of `disable` does. It is not refused: it is the remedy for a peer that leaks, and the bound warns from a fifth of the share on.

**The test.** `a_clear_names_the_sessions_at_risk_and_is_done_even_if_a_node_cannot_be_asked`, and the case `clear_lets_heavy_paths_win`.

**The cost.** Each `clear` asks every node once, and waits up to a second longer if one does not answer. If some routes cannot be counted, as during a takeover, it names every session however empty the cluster is, as `disable` does. The API's answer has a further field, `at_risk`.

**What is left.** The sessions are named with the answer, as neither command has a dry run. The heavy peer is still closed, as it is if the winner's session ends by itself.
