# One intake for all of a thread's windows

## The problem

A window ends soon after what its own session commits, but never has less than two segments, and began with 16 KB. With 2,000 sessions on a thread that commits half a megabyte a second, those floors alone are 12 s and a minute of input.
Peers take the wait for a round trip ([bug 3022](bugs/flow/bug-3022-late-acks-outgrow-the-hold-time.md)).

## The choice

Input should wait behind a closed window, where it costs the peer no timeout. In a group of over 128 sessions (`node/src/sessions/intake.rs`):

- A quiet peer has a *standing* window: 2 MiB over the number of sessions, and at least two segments. Every connection begins with 3 KB.
- Peers that fill theirs share the *intake*: what the group has committed in the last 200 ms and two round trips to the standbys, and at least 256 KiB.
- If a share would be under two segments, they take turns, the one that has waited longest first. What still waits for its ACK is taken off first.
- A share applies only while its peer goes on sending, since a window cannot be taken back. It is kept for two round trips, because a far peer is quiet between its flights.

These are single runs of `late_acks_outgrow_the_hold_time.py` on a busy machine, with one program and a switch.

| | most input without an ACK at a thread | the peers' timeouts: median, most | sessions lost | ingress failovers |
| --- | --- | --- | --- | --- |
| before, with an outage | 13.9 MB | 7.0 s, 60 s | 48 | 13 |
| before, without | | 2.5 s, 60 s | 0 | 8 |
| the intake, with an outage | 3.7 MB at first, then mostly 0.3 | 1.6 s, 11 s | 0 | 4 |
| the intake, without | | 1.4 s, 14 s | 0 | 3 |

The failovers that remained were for silence, which [the bug's third part](bugs/flow/bug-3022-late-acks-outgrow-the-hold-time.md) is about.

## Options that were only reasoned

- **Smaller floors, with no turns.** Even one segment each is 6 s here.
- **A standing window of under a segment.** Linux then sends only when its persist timer fires, so every burst would begin 200 ms late.
- **Shrinking idle windows.** RFC 9293 discourages it, and routers' stacks are not all tried with it. So a peer that was last sending on a calm cluster keeps up to its last share. The grace for gaps covers what many of those cost if they all send again at once.
