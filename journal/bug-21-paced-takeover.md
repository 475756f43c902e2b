# One node's restart ended the sessions of peers that were being paced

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
