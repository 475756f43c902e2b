# Bug 26: one VPN route reset BIRD clients

**How it showed.** An eBGP peer sent a label without the bottom-of-stack bit. BIRD read on into the route distinguisher, and reset its session each time
(`testing/cases/label_without_bottom.py`).

**Cause.** We passed all 24 bits on. RFC 8277, section 2.2, says that the bit is ignored on reception, and set on transmission.

**Fix.** Every announcement sets it. The other 23 bits go out as they came.

**Test.** `a_route_goes_out_as_it_came_but_always_with_the_bottom_of_stack_bit`, which used to assert the bug.

**Cost.** None.

**A second reader** reran the case. The changed test still compares every byte.
