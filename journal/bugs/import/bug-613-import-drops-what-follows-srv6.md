# Bug 613: `import` dropped all that followed FRR's SRv6 block

FRR 8.4.4 prints `segment-routing srv6` inside `router bgp`, ahead of the address families. The reader took it for the start of a section outside BGP, which no indented line ends.
So the families, client roles and filters were left out as "not about BGP", and no statement was listed as not imported. `no ip prefix-list` was skipped in the same way, which left its entry in force.

**Test.** Among the tests of the crate `migrate`.
