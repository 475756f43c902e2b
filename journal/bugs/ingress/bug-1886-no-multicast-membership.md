# Bug 1886: nodes joined no multicast group for their IPv6 addresses

**Who found it.** A second reader of Linux's source.

**How it showed.** Behind a switch with MLD snooping, the router's solicitations for the service address got no answer. By their source, the i40e and ice drivers hide them too on an untrusted SR-IOV function.

**The cause.** A node asked the NIC for all multicast, which such a driver ignores, and sent no MLD report (RFC 4861 section 7.2.1).

**Why two earlier tries missed it.** A holder advertises its address four times a second, and that fills the router's incomplete entry. So the harm is a wait of up to 250 ms wherever those advertisements are heeded.
Our first case passed without the fix for the same reason. It now looks at the entry's state.

**The fix.** Every node joins the solicited-node group of every ingress address, on an IPv6 socket that does nothing else. The kernel then programs the NIC, and answers MLD queries. All nodes stay members, so a failover waits for no switch.
To send reports ourselves would need an MLD parser and timers, and a second call for the NIC.

**The tests.** `snooping_switch_hides_ipv6_address.py`, and `bug_1886_the_groups_of_the_vips_are_joined_also_on_a_replaced_interface`. No SR-IOV card was tried.

**What is left.** With IPv6 turned off on the interface, the kernel answers no query, so snooping must still be off there.
