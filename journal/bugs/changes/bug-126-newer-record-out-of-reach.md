# Bug 126: a node that could not hand over its newer record kept the cluster from forming

**How it showed.** In a test of [bug 37](../bootstrap/bug-37-sick-founder.md), only one disk of five had taken the last change. After a loss of power that node lost its large packets.
The other four formed no cluster for as long as we waited, although they do at once if it is switched off.

**Cause.** Nobody founds while it hears of a newer record. The hellos arrived, and the record did not.

**Fix.** The record now goes wherever a hello does. A node that has been fresh for a second, and still hears of a newer record, fetches it over the heartbeat lane
in parts of 384 bytes, one for each round trip. The rule for founding is as it was.

**Test.** `a_node_that_cannot_hand_over_its_newer_record_keeps_no_cluster_from_forming` and `a_confirmed_change_is_not_lost_because_its_last_holder_loses_large_packets`,
in `cluster/tests/faults/durability.rs`. Both fail without the fix.

**Cost.** Two more messages in version 6 of the protocol, `WantsPart` and `Part`. A record of a megabyte takes 2,700 round trips that way.

**Wrong guess.** The first fix counted such a node as absent after 30 s, since a record that enough others lack was never confirmed. That holds only with one bad disk.

**A second reader** restored the other disks from old images, and the first fix lost a confirmed change that had been kept before. No narrower rule is safe: old disks look
just like ones that never took the change. So that fix was undone, and the record is fetched instead. The second test has three to seven nodes, with one disk empty and all but
one of the rest old, and records of 1 and 350 kB. On real processes (`sick_holder_of_a_change`) the first fix lost the change, and with the second
the cluster has it after 6 s.

**Another second reader** found that a fetch began again whenever the holder became a new incarnation, which it does after each founding that it fails at. So a record that took
more than a few seconds never arrived: 350 kB with a round trip of 16 ms. A fetch now goes by the node and the record's stamp
(`a_record_arrives_although_it_takes_longer_than_the_turns_of_its_holder`, which failed before). In the same test, 6.6 MB arrived in 43 s with 5% of the holder's datagrams lost, and 35 MB in 120 s with 1%.

The rest was only read. Parts are joined only from one node and one stamp, in order, and only by a fresh node. They pass the same admission as a whole record, a datagram cannot be
replayed, and each request gets one answer. A node keeps one unfinished record, until it has a state, and trusts a member for its length. If the only holder is heard but
gets no datagrams at all, the others still wait until it is mended or switched off, as they do for any newer record.

**A third reading,** with no run of its own, found no way to join two records. Each part names its stamp and version, and another name empties the fetch.
