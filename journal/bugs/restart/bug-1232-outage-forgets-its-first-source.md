# Bug 1232: an outage forgot its first source

**Who found it.** A tester of the core.

**How it showed.** A client whose hold timer expired long after its source's got End-of-RIB with no route.

**The cause.** The source's loss was forgotten after `deferral_time`.

**The fix.** It is remembered until the longest configured hold timer can have expired.

**The test.** `a_lost_source_is_remembered_until_any_hold_timer_can_have_expired`, and the case `outage_forgets_its_first_source`.

**The cost.** None.
