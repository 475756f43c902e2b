# Bug 1887: a lost carrier could go unnoticed for a second

**Who found it.** A second reader of Linux's source.

**How it showed.** An interface lost its carrier just after another link event. The node noticed after 0.21, 0.90, 1.00 and 0.94 s, against 0.05 s on a veth.

**The cause.** Workers read IFF_RUNNING. For a plain NIC, Linux updates that no sooner than a second after the machine's last link event. The lab's veths are exempt, so no test saw it.

**The fix.** The thread that read the NIC's speed also reads its carrier by netlink, every 50 ms. The interface counts as up only if both agree.
A worker cannot ask by itself, because the call waits for a lock that any program can hold. Netlink's notifications come as late as IFF_RUNNING.

**The cost.** Twenty requests a second, and up to 50 ms more until a carrier that returns is used.

**The test.** `second_lost_carrier_is_late.py`, in which a bridge stands in for the NIC. No physical card was tried.
