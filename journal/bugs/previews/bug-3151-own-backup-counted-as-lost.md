# Bug 3151: a peer's own backup was counted as its loss

**Mended.**

**Who found it.** A tester of the commands' reports.

**How it showed.** A drain or `apply` was refused, as a non-client, a meshed client or an eBGP peer "would lose" the prefixes for which its own path won.

**The cause.** A peer was counted apart from its update group only if its own path passed export.

**The fix.** The source of the new best path is counted apart too, whenever the group is left with nothing.

**The test.** `bug_3151_a_peers_own_path_wins_even_if_export_would_withhold_it`, and the case `drain_counts_a_non_clients_own_path_as_lost.py`.
