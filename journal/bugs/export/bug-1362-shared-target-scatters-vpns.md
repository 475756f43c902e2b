# Bug 1362: a target that all VPNs share scattered them

**Who found it.** A tester of the fixes to export.

**How it showed.** A table took 337,405 UPDATEs in place of 5,001 (one run).

**The cause.** The fix of bug 913 took other VPNs' routes to one prefix for siblings.

**The fix.** That of bug 1361.

**The test.** `shared_target_scatters_vpns.py`.

**The cost.** The same.
