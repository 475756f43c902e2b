# Bug 621: without a majority, `cluster stop` did not reset the members of a stream

Mended. In `stop_misses_members.py` one journal connection lags by 300 ms under churn, and then two nodes of three die. 12 of 34 peers were left to their hold timers, in four runs of four. 3a013fcf reset all.

**The cause.** A reset must name the peer's exact position. The survivor tried only the ends of its last seven passes, but a member may be half a second of passes behind.

**The fix.** It tries every pass since the session's last record (`sessions/slot/resets.rs`).
