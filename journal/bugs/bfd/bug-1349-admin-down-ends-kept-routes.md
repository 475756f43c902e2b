# Bug 1349: our AdminDown ends the routes that BIRD has kept

**Who found it.** A tester of the fixes to graceful restart and BFD.

**How it showed.** BFD was disabled, an outage followed, and BIRD with `bfd on` dropped all.

**The cause.** We send AdminDown when the old BGP session ends, and BIRD takes that for a failure (read).

**The fix.** AdminDown goes only to a peer that has nothing to lose by it. One that is offered graceful restart may have kept routes, so it is answered Up, like a connected one.

**The test.** The case `admin_down_ends_kept_routes`.

**The cost.** Such a peer shows BFD as up until its own is switched off. BIRD with `bfd on` still drops the routes if the outage outlasts the detection time that we have given it, by default 127 s.
