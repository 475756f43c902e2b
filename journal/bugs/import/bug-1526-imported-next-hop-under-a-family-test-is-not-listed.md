# Bug 1526: a next hop under a family test was not listed

**Who found it.** A tester of the fixes to rollbacks, disks and `import`.

**How it showed.** Bug 1444 still showed under `not` and `any`, and a sound filter was listed.

**The cause.** Any test of another family counted as excluding this one.

**The fix.** The condition is evaluated for the family.

**The test.** The case `imported_next_hop_under_a_family_test_is_not_listed.py`.

**The cost.** None.
