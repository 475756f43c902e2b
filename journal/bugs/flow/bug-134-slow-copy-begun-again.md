# Bug 134: a slow copy was begun again for as long as a flood lasted

**How it showed.** In the simulator, 30 peers flood three nodes whose links have 12 Mbit/s, and one node is restarted. A slot with 7 MB of routes was dropped after 120 s, and begun again, four times in 500 s.
So it stayed short of a copy, and what had been sent was wasted.

**Cause.** A copy takes turns at its link with the flooding slots, and got about 43 KB/s. The leader took any copy of over 120 s for one that hangs.

**Fix.** A copy that was dropped for that has twice the time on its next try (`leader/joins.rs`).

**Test.** `a_copy_that_is_only_slow_ends_and_the_next_has_the_usual_time`. With 31 peers the story's copy was dropped once, and then ended in 161 s. With 30 it now met [bug 135](bug-135-queue-taken-for-distance.md). The story was not kept, as it takes minutes.

**Cost.** A copy that hangs again and again keeps its place for longer each time. The tries that fail take up to twice as long as the one that succeeds. A new leader starts at 120 s again. No format changes.

**Wrong guess.** That it takes a far joiner, which [bug 97](bug-97-keepalive-behind-copies.md) holds to a piece for each round trip. At 12 Mbit/s, 1.4 MB took 32 s with the joiner 1 ms away, and also 50 ms away.

**A second reader** saw the test fail without the doubling, and only read the rest. The longer time belongs to a slot and a node, so a copy that is begun again on another node starts at 120 s. Nothing was found.
