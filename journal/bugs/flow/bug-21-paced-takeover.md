# Bug 21: one node's restart ended the sessions of peers that were being paced

**How it showed.** 160 peers with CUBIC sent tables, with a hold time of 3 s, and a node was restarted. 12 to 22 of them got our "hold timer expired".

**Cause.** Pacing held back ACKs and left the window open. So up to 512 KiB of each peer waited here for seconds, the peer took that for the round trip, and its
retransmission timeout grew to between 8 and 29 s. A move loses those bytes, and the peer sent nothing until its timeout. BBR keeps little in flight, and every test had run with BBR.

**Fix.** The window ends soon after the credit (`session/window.rs`), so the flood waits in the peer's own buffer, where no timer runs on it.

- It leads the credit by two segments, and by twice what the session has lately been allowed in a round trip. So a far peer still doubles its rate until its path is full.
- Credit can fall after a wide window has been promised. Input that has waited 0.4 to 0.8 s for credit is therefore acknowledged without it. The window then stays shut until the credit has caught up.
- The lab's peers and nodes now have CUBIC, whatever the machine's default, and `make test` runs two scenarios with BBR as well.

**Tests.** `a_paced_peers_bytes_never_wait_so_long_that_it_would_resend_too_late`, in `node/src/sessions/session/window_tests.rs`, saw a wait of 17.9 s before the fix.
`a_far_peer_fills_its_path` guards the other side. The case is `paced_takeover`, whose peers now have a median timeout of 0.5 to 0.7 s.

**Cost.** When a fast peer is suddenly slowed, one window of its input passes the pacing, and a barrier may wait for it: 512 KiB for a near peer, and up to 8 MiB for a far one.
In `far-clients` on four cores of a busy machine, the far table came in within 3.6 to 4.5 s, against 3.1 to 3.9 s before (three runs each, with CUBIC). No format changes.

**Wrong guesses.** At first the lead grew with all that was acknowledged. Input that was let through for its age then earned a wider window, which was let through in turn, and a far peer
was not paced at all. The test found that. We also weighed a longer hold timer for a peer whose TCP still answers, but a dead peer must go within three hold times.

**A second reader** ran the case with peers 100 ms away, which passed, and with 30 Mbit/s for each node, which did not. Input then waited for the links and not for credit: the median timeout was 8 s,
and 86 of the 180 sessions ended, as our KEEPALIVEs waited behind that input. Now, once input has waited 0.4 s for the journal, the window reaches only as far beyond what has committed as gets through in 0.2 s, and at most doubles
with each prompt commit. The lead is earned by what has committed. `nor_do_they_wait_for_a_narrow_link_between_nodes` saw a wait of 4.4 s before, and the case is `narrow_paced_takeover`. Its median timeout is now 1.4 to 2.0 s, and the longest
silence about 2.2 s, so a hold time of 3 s has little to spare there. A session's first 64 KiB are promised before anything is known of the links. The cost is that a flood starts again from a small window after a stall of its journal.
A first try took the rest of a late batch for a prompt one, and still lost sessions.

Another second reader only read that change. The window always reaches two segments beyond what has committed and has credit, so it cannot stay shut, and it widens again with prompt commits.

**That case then failed** on a busy machine, and again in one of two runs that watched each peer. The input that waited was worth 0.55 s of the link, but after the restart commits took up to 3.7 s, and our KEEPALIVEs with them.
Two numbers changed. Input may now wait 0.2 s for the journal and not 0.4 s, or more between nodes that are over 50 ms apart. And a new or moved session's window starts 8 KiB beyond what has committed, not 64 KiB.
In `window_tests.rs`, `input_gets_through_in_half_a_hold_time_when_its_link_falls_to_a_fifth` saw 2.2 s without the first, and `a_flood_that_has_just_moved_is_promised_little_until_its_input_commits` 4.1 s without the second.
`a_far_standby_is_not_taken_for_a_narrow_link` guards the other side. The cost is that a flood needs a few more commits to get up to speed, and is slowed down once commits take 0.2 s for any reason but distance.
The rest was [bug 97](bug-97-keepalive-behind-copies.md). A second reader of those two numbers found no fault in them.

**A later reader** paced peers with segments of 89, 537 and 8,961 bytes, near and far (`with_any_segment_size_a_paced_peer_stays_…`). No byte waited over a second.
Another reran the case on the code as it is after bug 97, and it passed. The tests of those two numbers fail with the old ones.
