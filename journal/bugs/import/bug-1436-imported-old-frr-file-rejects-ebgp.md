# Bug 1436: an old FRR file lost its eBGP routes

**Who found it.** A tester of clients and migration.

**How it showed.** A file headed `frr version 7.2.1` needs no eBGP policy, and Stratus took and sent no eBGP route.

**The cause.** The version decided only about the first AS.

**The fix.** It decides about that default too.

**The test.** `frr_needs_a_policy_for_ebgp_since_7_4`, and the case `imported_old_frr_file_rejects_ebgp.py`.

**The cost.** None.
