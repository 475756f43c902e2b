# Bug 1281: a shadow that was restored with an expired change never served

**Who found it.** A tester of the operator's tools.

**How it showed.** All nodes stayed `joining`, and `upgrade force` found none in service.

**The cause.** Two fixes together. No node serves until an expired change is rolled back (bug 983), and a silent cluster refuses changes (bug 998), including that rollback.

**The fix.** A silent cluster refuses only the operator's changes. The timer's rollback is exempt.

**The tests.** The case `expired_trial_wedges_a_shadow.py` fails without the fix.

**The cost.** None.
