# Bug 1194: GoBGP's flowspec rule with an offset was changed

**Who found it.** A tester of the fixes to the address families.

**How it showed.** 2001:db8:0:1f::/64 at offset 4 reached another GoBGP as 2001:db8:0:10::/64 (`gobgps_rule_with_an_offset_is_changed.py`).

**The cause.** The fix of [bug 917](bug-917-spare-bits.md) cleared all after length minus offset bits. GoBGP 3.10 writes the whole prefix there.

**The fix.** That fix was undone before any release.

**The test.** The case.

**The cost.** Bits after an offset are never cleared.
