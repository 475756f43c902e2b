# Bug 916: the withdrawal of an old VPLS block took the new one away

**Who found it.** A tester of the address families.

**How it showed.** A peer with `vpls_block_in_key` announced a new block and then withdrew the old. Clients lost the site (`old_vpls_block_takes_the_new_one_away.py`).

**The cause.** The key acted only on export (bug 524).

**The fix.** Such a peer's withdrawal is conditional, as in [bug 912](bug-912-label-without-bottom-bit.md): it removes the route only if that has the block which it names. A block of zeros names any.

**The test.** `bug_916_a_peer_with_the_block_in_its_key_withdraws_only_the_block_that_it_names`.

**The cost.** All copies of a session must parse alike, so on the way in the key is fixed when the session opens or is handed over.
