# Bug 168: damage to a segment inside a bundle went unnoticed

**How it showed.** In a test of `wire`, which turned one bit of a segment's data in a bundle. The segment was still verified, so its owner would have acknowledged and parsed bytes that the peer never sent.
It takes a switch that damages a frame and gives it a new CRC, which is what TCP's checksum is for. Signed sessions were safe.

**Cause.** A frame in a bundle kept its `virtio_net_hdr`, in which the door's card vouches for the checksum. The owner believed that after a second trip over the link, on which nothing covered the bytes: no card looks into a bundle.
A frame that is forwarded alone is checked again by the owner's card, and a carried one travels inside the nodes' own TCP.

**Fix.** The door writes a finished checksum into each vouched segment of a bundle, and clears that header. So the owner checks it.

**Test.** `a_segment_that_is_damaged_in_a_bundle_is_refused`, in both IP versions, with checked and with unfinished checksums. It fails without the fix.

**Cost.** For each bundled frame, which has under 256 bytes, the door reads the IP header once more, and both nodes work out a checksum. That was not measured. No format changes.

**A second reader** found no hole. `a_bundle_makes_no_bad_segment_good_and_no_good_one_bad` compares the checksum with an independent one, in both IP versions, for 0 to 39 bytes of data, padded, merged and signed. A bad segment for which no card vouches goes through unchanged, and so stays bad. Only read: the filter drops other VLANs, and a frame with a tag in its bytes is not taken for IP. The owner still believes a vouching header in a bundle, as a door of an earlier release sends one.
