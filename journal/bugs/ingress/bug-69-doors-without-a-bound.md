# Bug 69: what a door handed on had no bound in its card

**How it showed.** In the simulator, peers flood through doors whose cards carry 30 Mbit/s. With 20 of them under `link`, the longest queue was 332 ms, and is now 113.
With 36 a healthy node was taken out. With 36 under `routed` it was 245 ms, and is now 143.

**Cause.** Only the peers' receive windows limited what a door gave its card. Forwarded frames had a socket buffer of 32 MiB, and packets carried over the nodes' own links a queue of 8 MiB and no credit.

**Fix.** The kernel counts a socket's frames until they have left the card. All forwarded frames, also those of steering's own thread, now leave by one socket with 128 KiB,
and what finds no room within 20 ms is lost, as in a switch. The simulator bounds the same frames, and drops at once.

Carried and detoured packets get the credit that the other lanes have. Their lane may lose messages, so a mark follows every 8 KiB, and its echo frees all before it.
Up to 4 MiB wait for each node, for a second at most. A peer that has nothing waiting goes first.

**Tests.** The stories in `testing/sim/src/script/stories/narrow_cards.rs`; `forwarded_frames_take_no_more_of_a_narrow_card_than_their_share`, on a real socket; and the test in `door/carrier.rs`.

**Cost.** The protocol has two new messages, `Mark` and `Echo`. A carried flood starts with 64 KiB in flight, and doubles that each round trip.
128 KiB should let a door forward some Gbit/s, which we have not measured on a real card. A bystander's frame may be lost at a door that is full.

**A second reader** read the carrier for credit that is never freed. Marks are repeated, and the bytes after the last are fewer than any credit, so none was found.
