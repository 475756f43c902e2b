# Bug 2424: after a hand-over and back, `history` lists withdrawals that no peer saw

**How it showed.** A cluster handed its sessions over, kept running, and took them back. It then listed a "session end" and a new announcement for a route that its client had held throughout.

**The cause.** A silent cluster drops its sessions and later copies the other's routes. The history records both as it does any decision.

**Open.** The history should begin anew at the map in which a cluster begins to speak. `RouteHistory::skip_to` does that, but its answers would then say that the node has restarted.

**The test.** `history_after_a_hand_back.py` is expected to fail.
