# Bug 138: under a long policy, a route could get another route's verdict

**How it showed.** `the_shortcuts_agree_with_running_the_policy` draws new cases in each run. Asked for 119,000 of them, it found two destinations of one class, one accepted and one rejected. It was not seen on real processes.

**Cause.** Import and export run a policy once for all routes with the same attributes and class. A class has a bit for each of the first 63 terms that tell destinations apart. Later terms are hashed into it,
with the term's position as the seed. But for eight bytes, XXH3 only XORs a simple function of the seed into the input. So terms 64 and 66 gave the same class if the two routes also differed in terms 25 and 33, and there are many such sets.
One route then got the other's verdict and edits: it could be leaked, lost or sent with wrong attributes. It takes a policy with more than 64 such terms.

**Fix.** The position is hashed as input, beside the class. The shared encoder also chains classes through a seed, but that seed is itself a hash, so nothing cancels.

**Tests.** `destinations_that_meet_different_terms_of_a_long_policy_differ_in_class`, and the case that was drawn, which is kept. Both fail without the fix.

**Cost.** None was measured. No format changes.

**A second reader** saw the first test fail without the fix, and read the other hashes in `rib` and `config` that stand in for equality. Two were unsound: [bug 141](bug-141-twin-of-a-route-sent-early.md) and [bug 142](bug-142-colliding-path-passes-a-filter.md).
Pools compare the bytes, and the hashes of locations' names are checked. The fingerprints of policies and update groups have 64 bits, of input that no peer can craft. A ranked decision's has 48 that tell it from the last, under a secret key.
