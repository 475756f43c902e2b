# Bug 1529: an imported BIRD file let IPv6 martians through

**Who found it.** A tester of the fixes to rollbacks, disks and `import`.

**How it showed.** `::ffff:0:0/96` and the like still passed.

**The cause.** The list of bug 1445 lacked the IPv6 forms of IPv4 addresses.

**The fix.** It has them all.

**The test.** The case `imported_bird_lets_ipv6_martians_through.py`.

**The cost.** The forms of public addresses, which BIRD takes, are rejected too.
