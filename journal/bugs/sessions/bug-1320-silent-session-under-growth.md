# Open: bug 1320, one bystander's hold timer expires during the growth attack

**Found** while [bug 497](bug-497-growers-get-bystanders-closed.md) was traced.

**Seen.** In the audit's `all-at-once: growth`, one of 30 peers read no message for 9 s, and reset its session. Five nodes, the audit and its packet flood had three or four cores of a busy machine.
It was a different peer in each of three runs of four. In the two whose logs were read, no node had failed or left service in the 25 s before.

**Cause.** Not known. It may be [bug 686](../health/bug-686-starved-load-ends-sessions.md), or loss in the flooded network. The audit itself has not been ruled out.

**Fix.** None was tried. It did not show in three runs on four cores after [the fix of bug 149](../flow/bug-149-flood-outruns-export.md), which is too few to tell.

**Test.** `CORES=2 ONLY=timeout attack_during_restarts.py growth` is expected to fail. That attack, on two cores of a busy machine, made hold timers expire in its one run.
A healthy node was also taken out in it, so it does not tell this bug from bug 686.

**Seen once more,** in the attack of single bytes. Other work had taken the cores so far that `kill` needed 7 s to return, and the later attackers wrote a seventh of their usual bytes. No node was taken out during the silence.
So it does not need growth, and is most likely bug 686. It did not show in the growth attack in any of seven runs on four or eight cores.
