# The BGP codec

The Rust parsers that exist are made for reading dumps. They say whether a message parses, while a
router needs to know which of RFC 7606's three answers it gets. So the codec is our own, and
`bgpkit-parser` checks it in the tests.

## One form for attributes

An attribute set is stored by three nodes, sent to a fourth, hashed, put in the log and written to
1,200 peers. A parsed struct would be built and taken apart at each of those steps, and the bytes as
received differ from peer to peer for one and the same set. So the decoder writes one canonical
form, close to what a modern peer is sent. Everything after it compares and copies bytes, and only
import and policy parse. We chose this on paper and did not build the other two.

A table of 1.1M prefixes in 158,000 UPDATEs decodes in 25 ms and encodes in 48 to 55 ms, on one core
of a busy machine (`examples/input_bench.rs` in the rib crate). The decoder reuses its buffers. The
encoder allocates only for peers with two-byte AS numbers.

## Where the RFCs leave a choice

- An unknown attribute marked well known resets the session. RFC 7606 does not revise that case.
- An error in an UPDATE that announces nothing resets it too (section 5.2), because the error may be
  what hid the routes.
- Wrong flags withdraw the routes even for AGGREGATOR, whose other faults only discard it (section 3 c).
- An iBGP route without LOCAL_PREF is accepted, and gets 100.
- An IPv6 next hop for IPv4 routes, without the capability, withdraws them. The prefixes can be read,
  so there is no need for a reset.
- Extended messages are used only if both sides offer them.
- Two speakers with no family in common get Unsupported Capability, not an idle session.

## What real dumps showed

We guessed that a collector's feed would have no faults, and the first test asserted so. The 2015 full
feed has AS 0 in AS paths and in AGGREGATOR, which RFC 7607 has us withdraw and discard. The sample for
trailing bits also ends in the middle of a prefix, so it resets the session. In all else, 623,000 routes
read the same in both decoders, as received and again as we encode them for both kinds of peer.

A minute of fuzzing for each of `bgp_message` and `bgp_attributes`, 5.3M inputs in all, found nothing.
