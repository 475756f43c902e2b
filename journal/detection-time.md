# How soon a death is found

## The problem

With a death in a burst, the slowest changes are those that a peer sent to the dead node. A Linux peer retransmits them after
about 205 ms, and if that is lost too, not before 410 ms ([movable-tcp](movable-tcp.md)). So takeover time is a staircase. With a dead
interval of 240 ms we stood just on the wrong side of its first step: `takeover` measured 0.43 s for a detection of 0.25 s.

A short interval, though, takes a busy node for a dead one, and its work makes the others busier.

## Two settings

Heartbeats come every 20 ms, and 160 ms of silence means death. Both can be [configured](../docs/configuration.md#cluster), and the other
timers of detection derive from them (`cluster/src/timing`). The cluster once had 69 named durations. It has 26, and these six.

| | derived as | default |
| --- | --- | --- |
| `heartbeat`, `dead_after` | set | 20 and 160 ms |
| `suspect_after` | one missed heartbeat | 35 ms |
| `hello` | half of `dead_after` | 80 ms |
| `stall_after` | three tenths of it | 48 ms |
| `pre_vote_retry` | two fifths of a heartbeat | 8 ms |

The lease is not a setting. P5 fixes it, and a setting that safety depended on would have to change on all nodes in a set order.
Instead the settings have a range, over which `safety/lease.rs` asserts its relations at compile time. A change then needs only that nodes send
at the faster of the old and new rates for 2 s, and expect the slower.

On virtual time, with 16 nodes under load and 20 seeds each, until every node has applied the entry:

| fault | median | worst |
| --- | --- | --- |
| a follower dies silently | 177 ms | 183 ms |
| the leader dies silently | 175 ms | 184 ms |
| the leader crashes, and its connections close | 9 ms | 17 ms |
| an owner and its standby die together | 258 ms | 264 ms |
| the leader and its successor die together | 262 ms | 275 ms |

## Busy is not dead

Heartbeats have a thread and connections of their own. Silence is measured on a clock that stands still while the observer itself runs late.
And the interval stretches to four times the recent scheduling delay, up to 800 ms. The question was whose delay. We built three answers.

| besides the observer's own delay | a node that has just paused is found dead after | runs in which a healthy node is taken out: all 5 or 16 but the leader are throttled | 2 of 7 are |
| --- | --- | --- | --- |
| the node's own | 750 ms | 8 of 200 | 0 of 200 |
| nothing | 182 ms | 79 | 200 |
| **the node's own, up to four times that of some other node** | 182 ms | 8 | 0 |

Throttled means a tenth of the time, in turns with gaps of up to 270 ms: suddenly in the first column, and gradually in the second. With all
nodes throttled at once, none of the three took a node out in 1,000 runs. One node that alone stops for that long is taken out, since it looks dead and holds
the others up, and stays out until it runs steadily. A real death on starved machines is found up to 800 ms late,
which [counts in real time](bugs/health/bug-136-dead-among-starved.md), or three times their longest pause if that is more.

## No resting pace

An idle leader once slowed its heartbeats to 100 ms and the hellos to 600 ms, to keep an idle node under 2% of a core. That made a second set of
timeouts, and a death was found up to 80 ms later. It is gone, and an idle node may use 5% ([idle](idle.md)).
