# Bug 1950: nodes kept sending to a router that had given the gateway's address away

**Who found it.** A tester of the fix of [bug 1882](bug-1882-router-polices-arp.md), which caused it. No release had it.

**How it showed.** A router lost its uplink, and a second took over the gateway's addresses with its own MAC and no announcement. All 16 sessions ended, where 4833e38c lost none.

**The cause.** The first router still returned echoes. Each counted as an answer, so the three missed requests that lead to a broadcast never added up.

**The fix.** Evidence of forwarding keeps a gateway alive, but is no answer. Missed requests are counted apart, and evidence slows them only once a broadcast has been sent.

**The tests.** `failover_beside_a_forwarding_router.py`, and `bug_1950_a_router_that_still_forwards_delays_no_search_for_the_gateways_new_mac`.

**The cost.** A router that falls silent is asked twice more at first, and then by broadcast. A gateway that has ever missed a request is asked once a second while it forwards, so such a move then takes up to 1.2 s to find, and not 0.3 s.
