# Bug 1156: disabled BFD expires at the peer

**Who found it.** A tester of this round's fixes.

**How it showed.** BIRD closed after 5 s of loss towards it, or after a crash of the cluster.

**The cause.** Its own BFD stays up.

**The fix.** In part: after a crash it is now answered. For the loss, AdminDown was tried, and BIRD 2.0.12 closes its session for that at once. So BFD must be disabled at the peer too.

**The test.** The case `disabled_bfd_expires_at_the_peer`.

**The cost.** None.
