# Bug 1373: an imported `summary-only` let the specifics out

**Who found it.** A tester of the fixes to upgrades, recovery and `import`.

**How it showed.** `import` succeeded, and suppressed routes reached an eBGP peer.

**The cause.** The line counted only as originating a route.

**The fix.** It bars the file, as does `suppress-map`.

**The test.** `imported_summary_only_lets_specifics_out.py`.

**The cost.** None.
