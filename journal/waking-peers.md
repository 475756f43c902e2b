# Making a peer resend after a short outage

## The problem

Once [work moved after 50 ms](suspension.md), the peer's own timer was the longest wait. When a door dies, a busy peer loses its whole window, and sends nothing more
until its retransmission timer fires: after 200 ms on Linux, and after a second on smoltcp. [The ICMP](movable-tcp.md#waking-the-peer) undoes only the back-off, and only on Linux.

## What was tried

| signal | Linux | smoltcp |
| --- | --- | --- |
| one ACK, and the ICMP | waits for its timer | waits for its timer, or for three ACKs of ours that happen to be alike |
| three duplicate ACKs | ignores them without a SACK block | resends one segment, and stops again |
| those again after each segment, at first 4 ms later and then at once | | **resends all, a segment in each round trip** |
| a SACK of all but the first missing byte | **resends the first segment, and 10 ms later the rest** | |

The SACK names bytes that we never got. By the standard that is safe: a sender may discard only what is acknowledged cumulatively, and must expect a receiver to renege (RFC 2018,
section 8). Every takeover reneges on real SACKs already. But a stack that notices this only at its next timeout would gain nothing. So the first build, in `experiments/day-two-and-speed.patch`, sent duplicate ACKs first, and the SACK
once, if they had brought nothing within a round trip.

Each resent segment restarts the peer's timer. So it stopped prompting if the rest of the gap would take over a second at that pace.

Time from the end of an outage until we had all that a peer had written by then, at 200 bytes a millisecond:

| outage, ms | 50 | 200 | 1,200 | 3,500 |
| --- | --- | --- | --- | --- |
| smoltcp without congestion control, one ACK in each try | 90 | 400 | 3,556 | 6,608 |
| that build | 13 | 34 | 170 | 484 |
| smoltcp with Reno, that build | 13 | 34 | 33 | 67 |
| Linux with Reno, that build; its timer needs 150 | 17 to 25 | | | |

## The decision

Only the SACK is kept, in the first try, as the group's setting `tcp_sack_prompt`. On Linux it brings the lost bytes after 14 ms, where the timer needs 150 to 180.
With short heartbeats and few clients, the p99 around the death of the only ingress node fell from 236-252 ms to 61-91.

**It is off by default.** A stack that frees SACKed data, against the standard, could never fill the gap, and would lose its session at a node's death (P1). A takeover reneges on real SACKs only
after a loss, and this would do so for every busy peer. Only Linux and smoltcp have been tried, and smoltcp makes no use of SACKs. The routers' own stacks could not be.

The duplicate ACKs were dropped, as they helped only smoltcp, which no router runs.

## What is missing

Without the prompt, the death of the only ingress node cannot cost a busy Linux peer less than its timer. At the reference load the address had moved 50 ms after the death, and half of the peers that had lost data resent 200 ms later.
Nobody has what that node swallowed, and a peer with a full congestion window sends nothing that we could truthfully SACK. Three other ways were dropped on paper:

- Keep the last two segments unacknowledged, to have something true to SACK and renege on. That delays every ACK, by which an UPDATE counts as saved.
- Try reneging once on each connection, with bytes that we have. That cuts every peer's congestion window, and shows routers an odd stack at each start.
- Turn the prompt on for peers whose SYN looks like Linux's. A wrong guess can cost the session.

A Linux peer that has lost a single segment, and writes nothing more, still waits for its timer: no SACK can name the first segment. No BSD stack has been tried.
