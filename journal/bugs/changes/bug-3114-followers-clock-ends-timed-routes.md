# Bug 3114: a follower's wrong clock ended a timed route early

**Mended.** A tester who followed up others' leads found it.

**How it showed.** With one follower two hours ahead, a blackhole for an hour went after 21 s. Asked of a follower 90 s behind, one for a minute went at once.

**The cause.** Expiries shared the timer of trials, in which followers step in for a leader that does nothing. And the node that was asked turned `--for` into a time.

**The fix.** Only the leader expires routes. `route add`, files and rollbacks ask it for the time.

**The test** is the case `followers_clock_ends_timed_routes`, also with `HOW=behind`. All nodes of a Rust test share one clock.

**The cost.** One more round trip for a timed route. A node with a wrong clock still ends routes early once it leads, as the manual says.
