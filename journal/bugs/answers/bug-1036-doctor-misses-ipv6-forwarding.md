# Bug 1036: `doctor` passed a kernel that forwards IPv6

**Who found it.** A tester of access and tools.

**How it showed.** With an IPv6 service address and `net.ipv6.conf.all.forwarding = 1`, every line of `doctor --config` said `ok`.

**The cause.** Only IPv4's setting was read.

**The fix.** The settings of each service address's IP version are read. Linux 6.17's `force_forwarding` is among them, but was not tried.

**The test.** The case `doctor_misses_ipv6_forwarding`.

**The cost.** None.
