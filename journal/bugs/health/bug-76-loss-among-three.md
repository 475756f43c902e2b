# Bug 76: among three nodes, 5% of loss was found late

**How it showed.** The guarantees say that it typically takes 7 s. For an idle follower of three, over 40 seeds on virtual time, it took 9.5 s at the median and 19 s at worst.

**The cause.** A node's worst link was left out of the count, as its other end may be the faulty one. That left a single link, which had to lose 6 of its
last 128 datagrams, where 6.1 are expected. Between followers those took 10 s to cross.

**The fix.** A node that has missed two of them asks for a datagram with every heartbeat. And the worst link now counts, up to twice the losses of the next.

**The test.** `partial::a_follower_of_three_that_loses_5_percent_is_out_within_13_s`, in the cluster's tests. It now takes 3.3 s at the median, and 9 s at worst.

**Cost.** A datagram has one more flag. A link with losses carries up to four times as many hellos.

**A wrong guess.** More datagrams alone brought the median to 4.9 s, but left the worst at 19 s.

**A second reader** let a zone lose 5% on virtual time, 18 times on 3 to 16 nodes. It was out within 4.3 s, and no healthy node with it.
