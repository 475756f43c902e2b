# Bug 6: one group's export policy leaked routes to others

**How it showed.** Two groups of eBGP peers rejected a community, and a third rejected routes with a MED. The first two were sent routes that had both
(`testing/cases/export_leak_by_med.py`).

**Cause.** A shared encoder asks each policy, and encodes once for groups that agree. It asked with the MED on, so all three agreed to reject. It then
encoded for one of them with the MED off, and if that was the third, the route passed for all.

**Fix.** Export policy always sees the MED. It is taken off afterwards, unless a term has set it.

**Wrong guess.** Taking the MED off for the comparison too stops the leak, but leaves `attribute = [4]` a term that can never match.

**Test.** `export_policy_sees_a_med_that_does_not_leave_the_as`.

**Cost.** Such a term now rejects what it says.

**A second reader** reran the case, and held what the shared encoder asks against what each group encodes. Nothing came of it.
