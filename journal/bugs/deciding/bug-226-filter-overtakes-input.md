# Bug 226: a change of export policy overtook acknowledged paths

**Who found it.** A tester of changes of the configuration.

**How it showed.** Better paths were acknowledged behind a slow import filter, and then export rejected the old best paths. Up to 415 of 600 prefixes were withdrawn (`filter_overtakes_input.py`).

**The cause.** New export rules applied at once to decisions that lacked that input.

**The fix.** [One cut](../../one-cut.md): no shard takes a version before a barrier has brought all that was acknowledged.

**The test.** `new_export_rules_do_not_overtake_a_path_that_was_acknowledged`.

**The cost.** Every change waits for one barrier.
