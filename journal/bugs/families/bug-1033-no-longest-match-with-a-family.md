# Bug 1033: an address with `--rd` or `--family` gave every covering prefix

**Who found it.** A tester of the commands' answers.

**How it showed.** `--match longest` listed /0, /8 and /24 of one VPN.

**The cause.** That lookup streams the table, and did not know of a longer match in a later shard.

**The fix.** A first walk finds the longest listed prefix of each family and route distinguisher.

**The test.** `bug_1033_an_address_with_a_family_gives_its_longest_match`, and `address_with_a_family_is_no_longest_match.py`.

**The cost.** Such a lookup walks the table twice.
