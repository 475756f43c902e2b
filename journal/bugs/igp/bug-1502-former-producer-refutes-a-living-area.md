# Bug 1502: a former producer refuted a living area

**Who found it.** A tester of the fixes in the IGP.

**How it showed.** A border router had left an area. When the area's other producer restarted with LLGR, living PEs lost their routes.

**The cause.** The fix of bug 1114 took any producer with a live route for a witness.

**The fix.** A witness must still export the same node in the same area.

**The test.** `former_producer_refutes_a_living_area.py`.

**The cost.** None.
