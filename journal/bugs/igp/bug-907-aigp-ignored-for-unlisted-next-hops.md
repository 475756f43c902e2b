# Bug 907: AIGP 5000 beat AIGP 10

**Who found it.** A tester of the address families.

**How it showed.** With any `costs` in `[igp]`, paths by unlisted next hops tied at the AIGP step. So did metrics above 2^32 (`aigp_is_ignored_for_unlisted_next_hops.py`).

**The cause.** The sum of metric and cost was cut off at 32 bits, and an unlisted next hop costs 2^32 - 1.

**The fix.** The sum has 64 bits, like the attribute.

**The test.** The search of [bug 906](bug-906-igp-change-forgets-accept-own.md).

**The cost.** A path in a shard takes 28 bytes instead of 24.
