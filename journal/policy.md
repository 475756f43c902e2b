# Policy that keeps up

Policy runs on 4 million paths while tables load, and again for each update group, so a microsecond a
route would cost seconds. Two things could make it slow: big prefix lists, and parsing and writing
attributes once for each prefix.

**Prefix sets.** A trie walks up to 24 nodes for a /24, and one hash table for each length makes up to
25 lookups; both were set aside on paper. An entry such as `16.0.0.0/8 le 24` matches a prefix exactly
when it covers the prefix's first address and allows its length. So a set is flattened into stretches of
addresses that do not overlap, each with a bit mask of lengths, under an index on the leading bits. A
property test compares it with a plain search.

**AS paths** are matched as text by the `regex` crate, in the notation of FRR and IOS. An automaton over
AS numbers would be faster, but it would be our own code for something that runs once an attribute set.
A long policy has [an index](bugs/containment/bug-47-long-import-policy.md) that rules most of its expressions out.

**Classes.** `Policy::prefix_class` says which prefixes a policy cannot tell apart, so callers run it
once for each attribute set and class.

One run of `cargo run --release -p stratus-config --example policy_speed`, on a machine busy with builds:

| one term that matches on | a route | parsing the file |
| --- | --- | --- |
| 10 prefixes | 10 ns | 0.2 ms |
| 1,000 prefixes | 13 ns | 0.6 ms |
| 100,000 prefixes, probed at random | 63 ns | 66 ms |
| two communities | 18 ns | |
| `_(174\|6939)_`, on a path of six | 94 ns | |

The big list's extra 50 ns is most likely cache misses. Its 66 ms of parsing matter more: that is far too
long for the thread that serves sessions, and [operating.md](operating.md) says what was done about it.
