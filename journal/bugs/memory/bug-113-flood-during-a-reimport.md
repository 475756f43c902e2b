# Bug 113: a flooder's growth was excused while import policy changed

**How it showed.** A peer flooded with losing paths while one change of import policy followed another. It was never closed: routes took 187% of their share, and nodes 531 MiB of 512 (`blamed_feed reimport`).
With a second between the changes it was closed in time.

**Cause.** While any shard was being read, all that grew in slots and shards was put down to the node's new work. A change of import policy reads every shard again.

**Fix.** Only shards that the node has been given count as new work. Paths that a read brings no longer count as announced, either.

**Test.** `new_shards_excuse_the_peers_growth_and_new_import_rules_do_not`.

**Cost.** What a new policy lets into the shards is its peer's growth, as it already was in the Loc-RIB. `diff` warns of that.

**Not covered.** While a node takes on another's slots or shards, a flooder's growth there is still excused. No peer can bring that about.

**A second reader** read it, saw its test fail when a shard that is read again counts as new, and ran the case. Nothing was found.
