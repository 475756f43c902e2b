# Bug 1154: a bystander used up the deferral

**Who found it.** A tester of this round's fixes.

**How it showed.** A later client got End-of-RIB without its routes.

**The cause.** The first return began one timer for all.

**The fix.** Each peer has its own, and stays listed until it is served.

**The test.** `each_client_waits_for_the_whole_time_from_its_own_return`, and the case `bystander_uses_up_the_deferral`.

**The cost.** None.
