# Bug 207: a restart on cards that had just fallen to 8 Mbit/s ended sessions, once

**How it showed.** In the outside check at `74597fd`, in `narrowing_paced_takeover`, a case of [bug 97](bug-97-keepalive-behind-copies.md) that had passed since its fix.
160 peers with a hold time of 3 s flood three nodes, whose cards fall from 30 to 8 Mbit/s, and one node is restarted. The hold timers of 53 of them expired, which is about one node's share (P1).
None of the 20 clients lost its session, and only the restarted node was taken out. Seven other checks ran beside it, on other cores.

**Cause.** Not known, and no fix was tried. The nodes' logs of that run were not kept. We suspect what is left of bug 97: a flooding peer's KEEPALIVE waits for its commit while the restarted node's copies share the card.

**What was measured.** To tell whether it is new, the case then ran a fixed number of times on this program and on that of `bc80388`. In the last two rows it also noted the longest silence at any peer.

| | `bc80388` | `74597fd` |
| --- | --- | --- |
| unchanged: runs in which a session ended | 0 of 9 | 0 of 9 |
| 8 Mbit/s: the longest silence in each of three runs | 1.3, 1.5 and 2.2 s | 1.2, 1.5 and 2.2 s |
| 5 Mbit/s: the same | 1.7, 1.9 and 1.9 s | 1.9, 2.2 and 2.4 s |

Those silences were all at flooding peers, and ended 5 to 13 s after the restart. So both programs come within a second of the hold time, and the code that paces input and links did not change between them.
It is probably older than these commits, but so few runs do not prove that. A hold time of 9 s was not tried.

**Test.** `narrowing_paced_takeover`, unchanged, is now listed as open. It shows the bug only rarely: in 1 of 13 runs at this commit. Bug 97 keeps its other case and its unit tests.
