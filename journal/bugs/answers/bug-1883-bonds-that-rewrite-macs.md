# Bug 1883: two modes of bonding did not work, and `doctor` blamed the network

**Who found it.** A second reader of Linux's source, who then measured it in QEMU.

**How it showed.** Under `balance-alb`, 14 of 100 pings were lost while the router resolved the service address, and `doctor` blamed a stranger. Under `balance-tlb` it blamed the MTU or the switch.
`802.3ad` and `active-backup` had no fault (one run each).

**The cause.** Both modes rewrite the source MAC of frames, and `balance-alb` that in ARP replies too. A node takes only frames for the bond's MAC, and knows the other nodes by theirs.

**The fix.** The modes stay unsupported. `doctor` fails and names the mode, also under a VLAN, and a node logs the same as it takes up the interface.

| other option | why not |
| --- | --- |
| Refuse to start | Such a cluster mostly works, and could then be neither restarted nor upgraded. |
| Take the MACs of all the bond's ports | The map, the filter and the probes have one MAC for a node. Two other modes do the same job. |

**The test.** `bug_1883_the_two_modes_that_rewrite_macs_are_found_also_under_a_vlan` has made-up netlink answers, as the test machine's kernel has no bonding.
Real bonds were tried once by hand, on Debian's 6.1.197 in QEMU: four modes, each with and without a VLAN.
