# Bug 955: a prefix advertised as unreachable revived a dead PE

**Seen.** A tester of the connectors found it. A border announced the loopback with metric 0xFE000001, or LSInfinity, and clients moved back to it.

**Cause.** Only links were checked for their reserved metric.

**Fix.** `outside/link_state.rs` ignores such prefixes (RFC 5305 section 4, RFC 2328 section 16.2). It also masks the reserved bits of a one-byte metric and of a topology's number.

**Test.** `unreachable_and_missing_metrics_are_not_cheap_ones` in `outside/topology/tests.rs`, and `unreachable_prefix_counts_as_a_route.py`.

**Cost.** None.
