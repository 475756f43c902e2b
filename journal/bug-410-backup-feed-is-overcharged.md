# Open: bug 410, a feed of backup paths is closed when it has added about half of what is left

**Who found it.** The author, from a tester's lead.

**How it showed.** Three nodes had 256 MiB, and two feeds with the same 520,000 prefixes took 67% of the share. A third was closed for its growth when it had added 12%, with 21% left (`backup_feed_is_overcharged`, which is expected to fail).
The documents say that this happens once a peer has added more than is left.

**The cause.** Every path in a shard is charged `PATH_CHARGE_BYTES`, which includes most of a route's entry. A further path to a known route takes under half of that.

**The fix.** None yet. Three ways were worked through, and not built.

| way | why not |
| --- | --- |
| Charge the shards' true average. | It rises when others withdraw, so a silent peer would grow, and could be closed. |
| Charge an entry to the peer that made it. | Two feeds that come back in the other order swap that charge, and the second is closed on a node that is no fuller than before. |
| Charge only what a further path takes. | A flood of new prefixes is then counted at little over half its size on a lone node, and leaves the others well under their quarter. |

What may do is to charge a route's entry with its decision in the Loc-RIB, where a change of hands is already told from growth.
