# Bug 301: slow clients of like update groups were sent routes again

**Who found it.** A tester of export.

**How it showed.** Clients in four locations got again what a closing pass had sent them (`closing_pass_repeats_in_locations`).

**The cause.** The pass after a closing one is private, as it leaves out what that session was sent early. It went to the shared encoder all the same, which knows of no session.

**The fix.** A private pass is encoded alone.

**The test.** `groups_that_share_an_encoder_repeat_nothing_after_a_closing_pass`.

**The cost.** None.
