# Bug 358: a command whose node died did not say that it may have been carried out

**Who found it.** A tester of the operator's tools.

**How it showed.** The node that ran `cluster recover` crashed just after the founding. The command said only "connection closed".

**The cause.** The command line passed the broken connection on as it was.

**The fix.** Every command that changes something now says that it may have been carried out, and `recover` says what to do then.

**The test** is `a_lost_answer_says_what_may_have_happened`, and the case `recover_dies_after_founding`.

**The cost.** None.
