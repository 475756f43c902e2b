# Bug 1157: a young FRR lost its kept routes

**Who found it.** A tester of this round's fixes.

**How it showed.** Bug 928 showed within two minutes of FRR's start.

**The cause.** It sets Restart State for so long, and such peers did not wait after an outage in part.

**The fix.** They wait too. The exception had spared a rebooted router 150 s, and since the fix of bug 1153 that is 20 s.

**The test.** The case `young_frr_loses_its_kept_routes`, in both forms. Its first control, `preserve-fw-state`, had stopped passing with the fix of bug 1151, and is now the second form.

**The cost.** A router that really restarts, and fell silent together with a source that stays away, gets End-of-RIB 20 s late.
