# Bug 1190: an UPDATE that was treated as a withdrawal removed nothing if its label was new

**Who found it.** A tester of the fixes to the address families.

**How it showed.** VPN, labelled, EVPN and VPLS routes were announced again with a new label and a malformed MED. Clients kept the old label (`malformed_update_leaves_the_old_label.py`).

**The cause.** The fix of bug 912 made a withdrawal's payload a condition. Treat-as-withdraw passed the announced routes on with their payloads. No release had this.

**The fix.** The decoder drops those payloads.

**The test.** `bug_1190_a_malformed_update_withdraws_a_route_whatever_its_label`.

**The cost.** None.
