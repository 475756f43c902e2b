# Bug 89: `show route --to` showed what no peer was sent

**How it showed.** While a community was renamed in import and export policy, a route that an upstream held all the time was missing from 15 of 19 answers (`testing/cases/listing_in_policy_change.py`).

**Cause.** The listing ran the newest export rules on decisions of an older [policy version](../../policy-versions.md).

**Fix.** It takes export's own rules from the worker, together with the decisions. While a new peer's first table waits for the end of a change, it says so.

**Test.** `an_operator_is_shown_each_route_under_its_own_rules`.

**Cost.** None.

**A second reader** reran the case. Nothing came of it.
