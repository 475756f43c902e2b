# Bug 1235: an owner that was cut off told its former peers that BFD was down

**Who found it.** A tester of failover.

**How it showed.** A node was cut off before its peers' BFD was up. The new owners brought it up, the old one still sent Down under its lease, and 9 of 24 sessions ended (P1).

**The cause.** A successor need not outwait the old lease, because both send the same committed bytes (I2). BFD's state is not such a stream: it is the same only until the successor changes it.

**The fix.** After taking sessions from a suspended or failed node, a thread ignores the packets that would bring BFD up until that node's lease must have ended. BFD that is up already goes on.
The old owner cannot simply keep silent until it hears the peer, as a passive peer would then never begin.

**The test.** The case `cut_off_owner_says_bfd_is_down`.

**The cost.** Just after a failover, BFD comes up at most 2 s and one packet later.
