# Bug 141: an IPv6 route that was sent early stood for another, which was never sent

**How it showed.** A second reader looked for hashes that stand in for equality, after [bug 138](bug-138-two-routes-of-one-class.md). In a test of export, a peer then lacked a route, and counted as up to date. It was not seen on real processes.

**Cause.** A closing pass notes a keyed hash of each route that it sends ahead of its end, and the next pass leaves those out. That hash was fed by the key's `Hash`, which for IPv6 XORs the length into the last byte of the address.
So `x::/64` and `x::c0/128` had the same mark under any salt, and so had each odd /128 and one /127 near it. If both changed in one batch, and the closing pass met only one, the peer was not sent the other until it changed again.
It takes a first table or a refresh under churn, and a crowded shard or, by reading, a small closing pass that ends before that batch.

**Fix.** The mark is a hash of the key's serialised bytes.

**Test.** `a_route_that_was_sent_early_does_not_stand_for_its_twin` fails without the fix.

**Cost.** One small allocation for each mark, which was not measured. Marks move with a session, so one that moves between builds from before and after this is sent those routes again. No format changes.

**A second reader** saw the test fail with the fix undone, and ran the model of export, in which sessions move with their marks, for some 25,000 seeds. It has no twins, and they were not run across a move.
The rest was only read: each family's key is serialised whole and alike on every node, the salt moves with the list, and a mark that does not match costs only a repeat. Nothing was found.
