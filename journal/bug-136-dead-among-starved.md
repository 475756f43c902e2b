# Open: bug 136, among starved nodes a dead one stays in service for seconds

**How it shows.** On virtual time, most nodes run for a tenth of the time, and another dies. It is out after 4 s, and 6.6 s at most. e0e26f4 was no quicker.
Its sessions and shards stand still until then, so a session with a hold time that short can end. `a_dead_node_among_throttled_ones_is_taken_for_dead_after_800_ms` shows the delay.

**What is promised.** Nodes take ["up to 800 ms on starved machines"](../docs/deployment.md) of silence for a death, and timeouts ["stretch by themselves, up to 800 ms"](../docs/configuration.md#cluster).
Neither says that this is time in which the leader runs.

**The cause.** Silence is measured on a clock that stands still while the leader waits for a processor, as it hears nobody then. So a starved leader's 0.8 s last several seconds.

**What might mend it.** A node could count as dead once a quorum has answered heartbeats that were sent 0.8 s of real time after its own last answer. That was not tried.
It would also take out a live node whose pauses add up to 0.8 s, which [bug 96](bug-96-starved-majority.md) was about, so it needs that bug's runs again.
