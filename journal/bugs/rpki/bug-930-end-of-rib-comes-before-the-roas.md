# Bug 930: End-of-RIB came before the ROAs

**Who found it.** A tester.

**How it showed.** With a `deferral_time` of 20 s, a client dropped all validated routes.

**The cause.** That timer ended every wait.

**The fix.** It ends only the wait for peers.

**The test.** `the_deferral_time_does_not_end_the_wait_for_roas`, and the case `end_of_rib_comes_before_the_roas`.

**The cost.** End-of-RIB can wait until `startup_wait`.
