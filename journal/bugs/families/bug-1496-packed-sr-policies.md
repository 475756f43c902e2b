# Bug 1496: GoBGP kept SR policies that were withdrawn together

**Who found it.** A tester of clients and migration.

**How it showed.** A GoBGP 3.10 head end kept 14 to 18 of 20 withdrawn policies for good (`gobgp_keeps_sr_policies_that_came_together.py`).

**The cause.** GoBGP takes all that follows a policy's colour for its endpoint, so only the last policy of an UPDATE gets its right key. Stratus packed several.

**The fix.** Each SR policy is announced and withdrawn in an UPDATE of its own. That is valid for every router.

**The test.** `bug_1496_each_sr_policy_has_an_update_of_its_own`, and the case.

**The cost.** 29 bytes more for each withdrawal. Policies seldom share their attributes, so announcements mostly went singly before.
A GoBGP that already keeps such policies needs its session reset once.
