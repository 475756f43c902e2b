# Bug 1325: an imported subtraction stopped at 0, where BIRD's wraps around

**Who found it.** A developer, from a lead of a tester of the operator's tools.

**How it showed.** For a route with LOCAL_PREF 100, `bgp_local_pref - 150` gave 4294967246 on BIRD 2.0.12, and 0 here. No line was listed.

**The cause.** BIRD's arithmetic wraps, and Stratus's does not.

**The fix.** Every subtraction from LOCAL_PREF or the MED is imported and listed. It does not bar the file, as nothing is left out. An addition differs only beyond 4,294,967,295, and is not listed; the manual states it.

**The tests.** `birds_subtraction_wraps_around` fails without the fix. The case is `imported_subtraction_stops_at_0.py`.

**The cost.** None.
