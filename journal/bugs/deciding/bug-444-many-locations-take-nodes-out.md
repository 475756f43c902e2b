# Bug 444: with many locations that send all paths, one prefix with many equal paths had every node taken out

**Who found it.** A tester of clients.

**How it showed.** 255 locations were each sent 64 paths, and 1,000 clients had eight tied paths each to one prefix. One decision took over 2 s, and each owner of that shard was taken out in turn (`many_locations_take_nodes_out`).

**The cause.** For each location, and each path that it takes, the decision process ran over all tied paths again. Giving out path ids also went through all locations' ids for each path.

**The fix.** Beyond 128 paths, a location reads them once into a heap, which holds only the lowest MED of each neighbouring AS (`best::first_few`). The choice is the same. Path ids are looked for among the location's own.

**The test.** `the_depth_does_not_multiply_the_work_of_ranking_many_equal_paths`. `the_first_few_are_those_that_elimination_leaves_in_turn` compares the two ways, and the crate's tests take the new one from nine paths on.

**The cost.** The order of the later steps is written twice, side by side. One such decision is still one step, of locations times paths. No format changes.
