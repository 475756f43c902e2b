# Bug 3180: a stray bar widened a discard rule

**Mended.**

**Who found it.** A tester of real routers.

**How it showed.** `route add 'ipv4-flowspec:dst=H/32,proto=6|17|,dport=>=49152' --discard` succeeded, and told clients to discard all TCP and UDP to that host.

**The cause.** A list that ended in a sign had no end bit, so the next component's bytes were read as more of its terms.

**The fix.** A new own rule must mean what its text says. A list that ends in a sign is refused. So is an IPv6 prefix with bits set before its offset, which were dropped without a word, and a rule in hexadecimal that is not valid.

**The test.** `a_mistyped_rule_is_refused_unless_it_is_saved_already`, and `trailing_bar_widens_a_rule.py`.

**The cost.** None.
