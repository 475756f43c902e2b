# Bug 926: a quick restart of the cluster failed a live peer's BFD

**Who found it.** A tester of graceful restart and BFD.

**How it showed.** BIRD reconnected, its BFD expired, and it dropped all kept routes.

**The cause.** Our discriminator changes with the generation, and packets with the old one were dropped.

**The fix.** They are answered with Up and the new discriminator (RFC 5880 section 6.3), from the peer's SYN on. No state follows until the peer repeats it. A key for the cluster's life was rejected: it would miss `upgrade force` and a restore.

**The test.** The case `quick_cluster_restart_fails_bfd`.

**The cost.** An ingress node passes on up to 256 packets a tick for peers without a connection.
