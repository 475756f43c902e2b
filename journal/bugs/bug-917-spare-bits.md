# Bug 917: the bits after a prefix's length made another route

**Who found it.** A tester of the address families.

**How it showed.** An EVPN type 5 route and a flowspec rule were announced with such bits set, and withdrawn with them clear. Clients kept both (`spare_bits_make_another_route.py`).

**The cause.** Those two codecs copied the bytes into the key.

**The fix.** They clear the bits, by the function that labelled routes use.

**The test.** `bug_917_the_bits_after_a_prefix_are_no_part_of_its_key`.

**The cost.** Such a route is passed on with the bits clear.
