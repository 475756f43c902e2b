# Bug 480: under a hold time of 9 s, KEEPALIVEs come more often than once a second

**How it showed.** By reading RFC 4271 section 4.4, which allows one a second. We send one every ninth of the hold time, so three a second at a hold time of 3 s.

**Why it stays.** A fault can begin just before a KEEPALIVE is due, so the time left for a takeover is the hold time less the interval. At 3 s that is 2.67 s now, and would be 2 s.
P8 takes a worker that lags the log out after 2.1 s, and lets links to peers be down for a third of the hold time, after which TCP's backoff can need as long again: 1 + 1 + 1 s. Both would end sessions that now survive.
That is arithmetic from the manual's figures; no run was made with the slower pace. Hold times of 4 to 8 s could have had the floor, but would lose the same slack for a rule that no router is known to enforce.

It is listed in [the standards](../../../docs/standards.md#deviations). The audit's `ops` times the ninth.
