# Bug 440: a link that loses some flows ends each session whose three copies are behind it

**Who found it.** A tester of faults.

**How it showed.** Of seven nodes without zones, three neighbours in the ring were behind a link that dropped what went to half of the clients. Five sessions ended, although four nodes reached every peer (P8).

**The cause.** A stalled session was tried from its standbys and its own port, again and again. Other nodes were added only for two known faults (bugs 283 and 401).

**The fix.** After those it is tried from every other node that may have sessions, beginning with another for each slot. The first turns are as they were.
Each move of a door began the turns anew, and the silence has doors tried every 2 s. So from its fourth stall in a row a session goes on to the further ways whatever has moved.

**The test.** `a_stalled_session_is_tried_behind_another_router_if_no_standby_is`, `doors_that_keep_moving_do_not_keep_a_session_to_its_first_ways`, and the case `standbys_share_a_lossy_trunk`, also with `FAULT=tcp`.

**The cost.** In a large cluster a way that has failed once is tried again later than it was.

**What is left.** Each way takes a stall to try, so a short hold time may not last through many nodes behind the link.
