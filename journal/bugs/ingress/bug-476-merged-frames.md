# Bug 476: frames that a NIC had merged were lost

**Seen.** With LRO, the segment size in a frame's virtio header is the driver's guess, or zero. The ingress node forwarded that header as it was, so the pieces were too long for the wire.
With BIG TCP a frame can exceed 64 KiB, and was then cut short by our buffer and dropped without a word.

**Fix.** A forwarded segment that the NIC has checked gets a new virtio header: a segment size that fits the MTU, and a request for a new checksum, as LRO leaves a stale one. Cutting
in software would have cost a frame for each segment. A frame beyond 64 KiB is split as it is read, so no later stage meets an IP header without a length.

The receive buffer grows from 4 to 32 MiB when the first such frame comes, which is lost and logged. Having it that large from the start would cost every thread 28 MiB under transparent huge pages.

**Test.** `merged_frames_are_lost_at_the_door.py`, and the tests of `wire/src/merged.rs`.
