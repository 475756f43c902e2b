# Bug 993: a cluster that was created without `--shadow` took a serving cluster's address

**Who found it.** A tester of the manual's caveats.

**How it showed.** No command refused, and all sessions ended when the new cluster started.

**The cause.** `cluster create` did not look for another speaker.

**The fix.** Unless the new cluster is silent, `create` and `recover` listen for half a second on the node's interface, and refuse if one of its ingress
addresses is being announced.

**The test.** The case `forgotten_shadow_breaks_the_sessions`.

**The cost.** Half a second. What is left: nothing is announced on the segment under `routed` steering, nor by a cluster that is down just then. The command
cannot listen without CAP_NET_RAW or the interface, and then goes ahead, as data folders are also prepared on other machines.

**Wrong guesses.** To ask by ARP. A router with proxy ARP would then bar every recovery, and a node does not hear questions from its own interface.
