# Bug 1612: a late default took IPv4 from earlier neighbors

**Who found it.** A tester of the operator's tools.

**How it showed.** `no bgp default ipv4-unicast` stood after the neighbors. FRR kept IPv4 for them, and `import` took it away, with no line listed.

**The cause.** The statement was read without regard to its place.

**The fix.** A change of that default after the first neighbor bars the file, and so does a late `frr defaults datacenter`. Following FRR exactly would need the order in which groups and their members were made.

**The test.** `a_default_that_changes_after_a_neighbor_bars_the_file`, and the case `imported_late_default_takes_ipv4_away.py`.

**The cost.** Such a file is also barred if every neighbor is activated by name. `show running-config` prints these lines first.
