# Bug 1349: our AdminDown ends the routes that BIRD has kept

**Who found it.** A tester of the fixes to graceful restart and BFD.

**How it showed.** BFD was disabled, an outage followed, and BIRD with `bfd on` dropped all.

**The cause.** We send AdminDown when the old BGP session ends, and BIRD takes that for a failure (read).

**The fix.** Not tried.

**The test.** `admin_down_ends_kept_routes.py`, which is expected to fail.
