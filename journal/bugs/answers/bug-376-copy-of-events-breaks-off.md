# Bug 376: after a restart amid thousands of events, one node can lack an old one that another has

**Who found it.** The author, when the model of [bug 267](bug-267-events-after-a-pause.md) failed now and then. Its authors and clocks were not yet drawn from its seed.

**How it showed.** Only in that model, in runs with both restarts and lists that overflow. At the end the nodes did not have the same records.

**The cause.** A copy of over 1,024 records takes several reports. If the sender died between them, with the only copy of a record for which it had dropped an older one, the receiver never got that older one, though a third node kept it.

**The fix.** A copy is taken in only once it is whole, and all its reports must come from one process. A node makes one long copy at a time, so it holds no more than that.

**The test.** `a_copy_that_breaks_off_hides_nothing_that_a_third_node_has`. The model `all_nodes_come_to_have_the_same_however_reports_travel` has restarts and overflow in the same runs again, with more seeds and the one that failed. It now also checks after each report that a node has all that its versions claim.

**The cost.** A long copy fetches its first report twice, and may wait 3 s for others. A report names its sender (protocol 9).
