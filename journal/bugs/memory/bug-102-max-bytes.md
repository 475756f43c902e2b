# Bug 102: `attributes.max_bytes` did not count the attributes that we drop

**How it showed.** In a unit test, a route with 50 bytes of AIGP or of an unknown non-transitive attribute passed `max_bytes = 49`.

**Cause.** [Bug 15](../families/bug-15-attributes-that-filters-never-saw.md) gave the list of dropped attributes to `attributes.withdraw` and to policies, but not to this filter.

**Fix.** It reads that list too. What `attributes.discard` names still has no size.

**Test.** `max_bytes_counts_the_attributes_that_are_never_passed_on`.

**Cost.** None.

**A second reader** read that the attributes which carry routes are never on that list, and saw the test fail without the fix. Nothing came of it.
