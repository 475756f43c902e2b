# Bug 365: an AS-path expression matched other routes than in FRR

**Who found it.** A tester of the clients.

**How it showed.** FRR matched `_\{64502,64503\}$` against a set whose members came unsorted, and `^64500(_[0-9]+)+?$` against a path of one AS. Stratus did neither.

**The cause.** A set was spelt in the order of the wire. And `+?` is lazy in Rust's syntax, but an optional `+` in that of POSIX.

**The fix.** A set is spelt in ascending order, without repeats. A new configuration may have no `?` after a repeat that must occur.

**The test** is `a_set_is_matched_in_order_and_a_lazy_repeat_is_noticed`, and the case `expression_differs_from_frr`.

**The cost.** A saved `+?` is still read as `+`.
