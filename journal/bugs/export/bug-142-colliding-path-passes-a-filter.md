# Bug 142: a crafted AS path could pass a long import filter

**How it showed.** A second reader looked for hashes that stand in for equality, after [bug 138](bug-138-two-routes-of-one-class.md). In a test of import, a path with a forbidden AS was accepted. It was not seen on real processes.

**Cause.** The fix of [bug 47](../containment/bug-47-long-import-policy.md) keeps what a long policy's expressions found in a set, under the tables' quick hash of that set. That hash has a secret, but it multiplies two words of the input,
and the folded product is now and then the same if both are inverted. Of 2^31 such pairs, under four secrets, 25 collided. So a peer that knows no secret needs some 86 million pairs of UPDATEs for one route that gets the other's results (I6).

**Fix.** The name is a SipHash, with the key that the decisions' hashes have.

**Test.** `a_path_does_not_pass_a_long_filter_behind_one_that_was_made_to_collide_with_it` has one of those pairs, and fails without the fix.

**Cost.** A slower hash for each set that is costly to judge, which was not measured. No format changes.

**A second reader** saw the test fail with the fix undone. The rest was only read: the name covers the whole set and the policy's fingerprint, both places that use it have the same key, and a name that is not found
only has the policy run in full. No new collision was searched for, and nothing was found.
