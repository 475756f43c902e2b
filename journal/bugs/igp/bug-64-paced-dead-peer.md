# Bug 64: a paced peer that died kept its routes for six hold times

**How it showed.** One of 160 peers with CUBIC fell silent in mid-table. Three hold times are promised.

**Cause.** Up to 512 KiB of its input waited for credit. The hold timer stands still while we keep a peer waiting, and starts again with each message that is parsed.

**Fix.** That of [bug 21](../flow/bug-21-paced-takeover.md): little waits beyond the credit, and nothing for over 0.8 s. The hold timer also stood still whenever under 9 KiB of the window
were left, which would now be for ever at the least credit. It asks for room for one of that peer's own segments instead.

**Test.** `a_paced_peer_that_dies_goes_within_three_hold_times`, in `node/src/sessions/session/window_tests.rs`, which failed before the fix.
In the case `paced_dead_peer`, with a hold time of 3 s, the session now ends after 3.4 s.

**Cost.** None beyond that of bug 21.

**A second reader** ran the case again, also with the narrower window of bug 21, and checked by reading that the window always comes to have room for a segment, also for an extended message.

**A later reader** had peers with segments of 89, 537 and 8,961 bytes die (`with_any_segment_size_a_paced_peer_stays_…`). Each went within three hold times, and none while it lived.
