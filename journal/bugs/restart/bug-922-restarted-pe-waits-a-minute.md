# Bug 922: a restarted PE and Stratus each waited for the other's End-of-RIB

**Who found it.** A tester with real routers.

**How it showed.** After a graceful restart of GoBGP with RT-constrain, other PEs kept its old route and lacked its new one for 60 s (`restarted_gobgp_waits_a_minute.py`).

**The cause.** A restarting router may send nothing until it has our End-of-RIB. In the VPN families that waited for the end of its memberships.

**The fix.** If the peer has set Restart State, and its old memberships were kept, those count as its first. End-of-RIB follows their routes.

**The test.** `bug_922_a_restarting_peers_stale_memberships_stand_in_for_its_new_ones`.

**The cost.** The routes of a VRF that was added during the restart can follow End-of-RIB.

**Not chosen.** Ending the wait for every restarting peer. Without its old memberships the table would be empty, and End-of-RIB would clear what it still forwards by. Such a peer still waits.
