# Bug 993: a cluster that was created without `--shadow` took a serving cluster's address

**Who found it.** A tester of the manual's caveats.

**How it showed.** No command refused, and all sessions ended when the new cluster started.

**The cause.** Nothing looked for another speaker.

**The fix.** Unless the new cluster is silent, `create` and `recover` listen for half a second on the node's interface, and refuse if one of its ingress
addresses is being announced. The command may lack the right or the interface for that, and the other cluster may be down just then. So the node on which the
cluster was created also looks, until the cluster first forms, and is no founder meanwhile. Under `routed` steering it pings the service addresses.

**The test.** The cases `forgotten_shadow_breaks_the_sessions` and `forgotten_shadow_is_noticed_at_the_start`.

**The cost.** Half a second for the command, and up to as much for each address at the first start. What is left: a routed fabric that filters pings, and another
cluster that is down when the new one forms. That looks just like the loss after which a cluster is restored.

**Wrong guesses.** To ask by ARP. A router with proxy ARP would then bar every recovery, and a node does not hear questions from its own interface.
To have the node exit: after a failed first save, it would take its own cluster for another.

**Why the rest stays.** `NO_PINGS=1` shows it, and is expected to fail. A serving cluster answers a stranger nothing but pings (P6), and 0.2.0 cannot be taught more. The rack's router need not send a node any route.
So behind such a filter, as while the other cluster is down, a new node sees just what it sees where there is none. To wait or refuse then would bar every first start and every recovery.

**A second reader** has since found that what is left [is a limit](../../checked-limits.md).
