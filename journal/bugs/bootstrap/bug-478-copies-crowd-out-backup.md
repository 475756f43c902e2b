# Bug 478: copies of the best path crowded out the backup

**How it showed.** After FRR's issues 2081 and 13842. Above a pair of reflectors, each edge's route comes twice. With `add_path.send = 2` a client got one next hop twice, and had nothing to switch to (`copies_crowd_out_the_backup`).

**The options.** RFC 7911 leaves the choice open. To drop copies would make `send = "all"` lose paths, and export policy may pass only the copy. To call a copy only what has the same ORIGINATOR_ID too misses one router's several paths, which are no better as backups.

**The fix.** Paths are ranked as before, and then the first by each next hop moves ahead of the rest. That order does not depend on how many a group takes, so a location still has one ranking.
The shortcut that ignores a path which enough others outrank now counts their distinct next hops, or the backup would never have been looked at.

**The test.** `a_copy_of_the_best_path_gives_way_to_a_backup_by_another_next_hop`. The reference and the model of selection have the new order.

**The cost.** Only where several paths are sent: that shortcut reads next hops, and a prefix with fewer next hops than the depth is ranked to its end on every change.
