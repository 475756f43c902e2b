# Bug 1021: a change of import policy closed peers that `diff` had not named

**Found** by a tester of the operator's answers.

**Seen.** Eighty ADD-PATH peers had each sent 64 paths to one prefix, which import rejected. A change that accepted them said "No session is reset", and eleven peers got a Cease.

**Cause.** Two limits count what import has accepted from all peers: the paths to one prefix, and the prefixes in one shard. `diff` forecast only memory.

**Fix.** Each Adj-RIB-In reports the most paths that it has had to one prefix, and its fullest shard. If import changes, and the sum of either passes its limit, `diff` lists the peers that could be closed as `May end` (`memory/shared_limits.rs`).

**Not chosen.** The preview could name the peers exactly. But a rollback and `--allow-loss` skip it, and after 15 s it covers only a sample.

**Cost.** The sum is a bound. If ADD-PATH peers' fullest prefixes are different ones, and have over 4,096 paths together, every change of import policy or costs names the peers with over eight.
A peak lasts as long as the session. Each new ADD-PATH path has its prefix's paths counted. An answer between nodes has two more fields (protocol 16).

**Test.** `opened_import_closes_an_unnamed_peer.py` and `a_change_of_import_names_the_peers_that_a_shared_limit_may_close`. The limit of a shard was not tried on real nodes.
