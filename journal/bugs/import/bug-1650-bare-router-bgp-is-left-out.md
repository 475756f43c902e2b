# Bug 1650: a bare `router bgp` was left out as a VRF

**Who found it.** A tester of the operator's tools.

**How it showed.** Its filters were lost, with a note that did not bar the file.

**The cause.** Every heading but the plain ones counted as a VRF or a view. FRR takes a bare one for its only instance.

**The fix.** Only a heading that names another VRF or a view is left out with a note. Any other, and one with a second AS, bars the file.

**The test.** `what_is_half_understood_bars_the_file`.

**The cost.** None.
