# Bug 298: A slow peer that never stops reading gets a TCP reset, and no Cease or shutdown message

**Who found it.** A tester of faults and limits.

**How it showed.** A client that read 20 KB a second was disabled with a message. It got a TCP reset, and no Cease (`slow_peer_gets_no_cease`).

**The cause.** A closing connection was given up 3 s after the close, however the peer was getting on with what lay before the Cease.

**The fix.** The 3 s count from the peer's last acknowledgement of anything new. After a Cease to an established peer, or if its window has kept our output waiting, they are 30 s. A slow reader opens its window only now and then, or has all in its own buffer
(`buffered_peer_gets_no_cease`). A peer that connects anew, or is cleared while it is closing, is waited for no longer (`closed_peer_keeps_its_place`). Time for which it was already stuck counts.
No closing lasts over 10 minutes on one owner. A peer that is closed as out of resources still gets only 3 s, as its output is what must be freed. So does one whose hold or send hold timer has run out.
Which of these waits applies is a record, `Parting`, so the next owner knows it (`MOVE=1 buffered_peer_gets_no_cease`).

**What is left.** We cannot see a peer read what its kernel has taken. One that needs over 30 s for that is reset first.

**The test.** `a_peer_that_keeps_reading_gets_its_cease_and_no_peer_is_waited_for_without_end`, and `the_next_owner_is_as_patient_and_as_hurried_as_the_last`.
The tables in `fsm_tests.rs` list the new record, and are otherwise as they were.

**The cost.** A slow peer's closing session keeps its unsent output for that long, and the peer is not dialled again until it is gone. Its routes go at once, as before. A new record (protocol 9).
