# Bug 1588: one node's old list of producers withdrew an area

**Who found it.** A tester of clients and connectors.

**How it showed.** A producer had joined while the computing node was down. After a cold start the first area was taken for the whole IGP, and a living PE's routes were withdrawn.

**The cause.** The fix of bug 1250 read only the computing node's file. Bug 1503 was the same mistake with the costs.

**The fix.** The file has the time of its saving, and the newest among the nodes in service counts. That also covers a lost file. The ROAs, the costs and the known peers already came from all nodes.

**The test.** `a_list_is_found_again_with_its_time_and_one_without_counts_as_oldest`, and the case `old_list_of_producers_withdraws_an_area`, which shows the bug.

**The cost.** A new question between nodes.
