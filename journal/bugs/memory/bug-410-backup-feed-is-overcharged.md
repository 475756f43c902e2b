# Bug 410: a feed of backup paths was closed when it had added about half of what was left

**Who found it.** The author, from a tester's lead.

**How it showed.** Three nodes had 256 MiB, and two feeds with the same 520,000 prefixes took 67% of the share. A third was closed for its growth when it had added 12%, with 21% left (`backup_feed_is_overcharged`).
The documents say that this happens once a peer has added more than is left.

**The cause.** Every path in a shard is charged `PATH_CHARGE_BYTES`, which includes most of a route's entry. A further path to a known route takes under half of that.

**The fix.** The charge stays. But where a peer's growth is held against the room that is left, its paths to routes whose best path is another's count only for what they take, and the whole for a third at least.
So do those that it has added beyond all new routes, as a tester had a feed closed whose paths won (`better_feed_is_overcharged`).
That can only let a peer go on. What it has been allowed stays so, also when its paths become the best.

**The test.** `a_feed_of_backup_paths_is_closed_by_what_it_really_takes_and_not_when_they_become_the_best`, the test after it, and the two cases.

**The cost.** One more walk over the peers at each census. The rule for seven eighths, and that for ranges, still go by the whole charge.

**Wrong guesses.** These were worked through, and not built.

| way | why not |
| --- | --- |
| Charge the shards' true average. | It rises when others withdraw, so a silent peer would grow, and could be closed. |
| Charge an entry to the peer that made it. | Two feeds that come back in the other order swap that charge, and the second is closed on a node that is no fuller than before. |
| Charge only what a further path takes. | A flood of new prefixes is then counted at little over half its size on a lone node, and leaves the others well under their quarter. |
