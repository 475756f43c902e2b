# Bug 241: the refeed made a withdrawn path the best again

**Who found it.** A tester of the withdraw barrier.

**How it showed.** An ADD-PATH peer changed and withdrew its two paths to each prefix while its node crashed. Clients were sent its oldest route again (`refeed_revives_withdrawn_path`).

**The cause.** The refeed gave the last state of each path id by itself, and the shards decided in between, on a mix of two moments.

**The fix.** The refeed goes by prefix (`session/replayed.rs`). It gives all paths that the replay touched, and withdraws those that a marker has ended, as one step. The runs say that more follows.
If the budget of import or the end of a frame cuts such a step, the node decides nothing until it has the rest, or the slot has moved. The marker follows the whole refeed.

**The test.** `the_shards_hold_only_paths_that_the_peer_has_had_together`, which takes each refeed in the smallest pieces.

**The cost.** A replay keeps a map of the prefixes of an ADD-PATH peer. After a takeover, a node's decisions can wait for the import of one peer's paths to one prefix.
