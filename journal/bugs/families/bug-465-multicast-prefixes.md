# Bug 465: multicast and link-local prefixes were reflected

**How it showed.** After maghemite's issues 210 and 211. A client announced 233.252.0.0/24 and fe80::/64, and other clients got them (`multicast_prefix_is_reflected`). RFC 4271 section 6.3 says to log and ignore such a prefix.

**The fix.** The decoder notes such a prefix in the pass that checks the NLRI anyway, and only then rewrites the list. So no table sees it, and a standby comes to the same result.
Import could have refused it instead. But import judges a set of attributes once for many prefixes, and runs far from the session that logs and counts a peer's faults.

169.254.0.0/16 still passes. Data centres route parts of it on purpose, and policy can reject it.

**The test.** `multicast_and_link_local_prefixes_are_ignored_and_their_neighbours_kept`. The codec's round trips now draw only unicast prefixes.

**The cost.** A feed of bogons cannot pass 224.0.0.0/4 on through Stratus.
