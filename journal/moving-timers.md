# What moves with a session, and when its timers stand still

## The problem

A session's timers belonged to its owner. Each move restarted them, and so did the end of each outage: a door that
moved, a lease or a gateway that came back, and under `routed` any node's departure. That never hurt a live peer,
but a dead one outlived any fault that came more often than its hold time. A successor also forgot the path MTU, and
waited for ICMP errors that routers ration.

Three real nodes, a hold time of 9 s:

| | 6876ea5 | now |
| --- | --- | --- |
| A node crashes every 6 s. Twelve peers fall silent, and are timed out after | 15 s, 18 s, and four not within 36 s | 9.0 to 9.1 s |
| Thirty peers are behind an MTU of 1300. The router stops sending errors, and a node crashes. Sessions lost | 10 | 0 |

## How the time moves

| option | |
| --- | --- |
| Journal a deadline. | Nodes share no clock. |
| Journal the time at each KEEPALIVE. | An owner that lives for less than a ninth of the hold time passes nothing on. |
| Journal it every second. | A record a second for each idle session. |
| **Every copy counts, and the owner corrects.** | A copy restarts its hold timer at each input. The owner runs that count beside the true one, and journals the truth when they differ by half a second. A healthy session writes nothing. |

A copy learns of a commit up to half a second late, so a move can add that much. It never takes any away.

The send hold timer carries the position at which the peer is stuck. A successor starts from an older position, and
would otherwise take the answer to its first probe for progress.

## When it stands still

- **While the node knows that it is deaf,** and for as long again, which bounds the peer's back-off. That is when it has no
  lease, no carrier or no gateway for that peer, or was paused.
- **After any other outage, on evidence.** A successor cannot know how long its predecessor was dead, nor an owner how long
  a door was. Our first plan was to assume a second, and another for the back-off. But one crash moves a session and a door twice each,
  which would have stopped the timer for most of every six seconds. The peer knows better: it answers our probe, and the
  answer's sequence number shows whether it sent something that we lack. So the timer waits up to a second for the
  answer, and then for the missing bytes, if there are any.

Whatever happens, a timer runs out after two and a half times its length. A live peer's KEEPALIVE is due after a third of the
hold time, an outage that it survives is shorter than the hold time, and its back-off is no longer than the outage. That
makes two and a third. One outage counts for at most one hold time, so the peer is not dropped in the moment that we wake.

Graceful restart's timers were already counted down in the journal, in seconds. Each of those seconds now follows the same rule.

## All that a session learns

| | on a move |
| --- | --- |
| sequence numbers, options, the OPENs, the cursor, stale routes | in the journal, as before |
| the path MTU, the hold timer, the send hold timer | in the journal now |
| the peer's window and position | the answer to the first probe gives both |
| the round trip, the congestion window | measured again: they belong to the new owner's path, and cost no session |
| bytes beyond a gap | sent again by the peer, which may not free them on a SACK alone (RFC 2018 section 8) |
| the MAC of a peer on the link | asked for at the first packet |
| the three seconds that a closed session lingers | begin again; it has no routes by then |

## The bounds

The manual states only the outcomes. These are the rules behind them, as of ff4447b3.

**Our timers move with the session,** and so does the path's MTU. No fault restarts the hold timer or the send hold timer. They stand
still while we cannot hear the peer, and while its TCP backs off afterwards, but run out after two and a half times their length
whatever happens. So a dead peer's routes go within three hold times even while nodes keep failing.
