# Bug 1520: a version with a suffix opened eBGP

**Who found it.** A tester of the fixes to rollbacks, disks and `import`.

**How it showed.** `frr version 7.5_git` counted as older than 7.4, so the imported file needed no eBGP policy.

**The cause.** The fix of bug 1436 dropped a number that had a suffix.

**The fix.** Numbers end at any other character. `frr_needs_a_policy_for_ebgp_since_7_4` has that form too.

**The test.** The case `imported_git_version_opens_ebgp.py`.

**The cost.** None.
