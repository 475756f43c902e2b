# Bug 939: a churning feed held the deferral

**Who found it.** A tester of graceful restart and BFD.

**How it showed.** At 20,000 UPDATEs a second it never counted as whole.

**The cause.** No quiet time was counted while any input was waiting.

**The fix.** It counts while input is being parsed, and ends once what had come by then is parsed.

**The test.** `a_table_that_churns_without_growing_is_whole`, and the case `churning_feed_holds_the_deferral`.

**The cost.** None.
