# Bug 1361: a site's target parted a moved prefix from its old route

**Who found it.** A tester of the fixes to export.

**How it showed.** 3,750 of 90,000 moves had a gap (one run).

**The cause.** The fix of bug 913 let another VPN's route win a tie.

**The fix.** That fix now covers only MACs.

**The test.** `sites_target_parts_a_moved_route.py`.

**The cost.** Bug 913 is open for prefixes.
