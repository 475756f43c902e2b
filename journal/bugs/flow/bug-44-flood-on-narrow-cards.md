# Bug 44: on cards of 30 Mbit/s, one peer's flood had a healthy node taken out

**How it showed.** Simulator seeds 88032456 and 99000682, about one seed in 2,000. In the second, a node was called silent 160 ms after the flood began.

**Cause.** Heartbeats wait in the card's queue. The links' credit and the sessions' window each bound their own part of it, but two parts had no bound, and one a weak one:
the frames that a door forwards, the packets that it carries ([bug 69](../ingress/bug-69-doors-without-a-bound.md)), and the window's first burst on a card that has become narrow
([bug 75](bug-75-card-becomes-narrow.md)).

**Fix, tests and cost.** See those two. The seeds are in `failed-seeds.txt`, but any change of timing gives them another story, so the tests are what guards the fix.

**A wrong guess.** [The links' credit](../../link-credit.md) was blamed first. It was not changed.

**What is left.** The bounds are still separate, and add up. On a card much narrower than 30 Mbit/s, or with many links that all start at once, their sum can pass `dead_after_ms`.

**A second reader** replayed seed 2347 and ran 150 seeds with partial faults, which passed. The story under `routed` is deterministic, but had only 17 ms to spare. That was the system's own slack, as the story's limit is `dead_after_ms`.
After the later bounds on the links, its longest queue is 69 ms of those 160, and 72 ms under `link`.
