# Bug 2592: a connection lingered for 30 s after the peer's NOTIFICATION

**Who found it.** The simulator, with the fresh seed 42000000019.

**How it showed.** A passive TCP-AO peer with a full window sent a Cease, and forgot the connection. We retransmitted to it for 30 s, moved ingress off three nodes for its silence, and called it again only then.

**The cause.** A closing connection waits for a slow reader. With TCP-MD5 or no key, the peer's reset ends that at once. With TCP-AO it cannot sign one.

**The fix.** The sender of a NOTIFICATION reads no further, so its connection gets the 3 s of a dead peer's.

**The test.** The story `a_passive_peer_with_tcp_ao_is_called_again_soon_after_its_notification`, which fails without the fix.
