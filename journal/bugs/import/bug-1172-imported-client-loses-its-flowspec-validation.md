# Bug 1172: `import` dropped a client's flowspec validation without a line

**Who found it.** A tester of the fixes to previews, `import` and `compare`.

**How it showed.** Stratus reflected a rule that BIRD holds back.

**The cause.** The fix of bug 1047 took `validate on` for every peer, and listed it only for eBGP.

**The fix.** It is listed for iBGP too.

**The tests.** `flowspec_from_ebgp_is_accepted_unless_the_old_router_validates_it` fails without the fix. The case is `imported_client_loses_its_flowspec_validation.py`.

**The cost.** None.
