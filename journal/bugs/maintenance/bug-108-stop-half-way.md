# Bug 108: `cluster stop` left one node running if the operator hung up

**How it showed.** By reading, and then in a test: a command that was given up after 0.3 s stopped every node but the one that had been asked.

**Cause.** That node goes last, so that it can answer, and the rest of a request is dropped with its connection.

**Fix.** The stop runs as a task of its own, as a recovery does.

**Test.** `a_stop_goes_on_if_the_operator_hangs_up` in `stratus/src/api/tests.rs` fails without the fix.

**Cost.** None.

**A second reader** read the fix, and saw the test fail without it.
