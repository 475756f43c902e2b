# Bug 1003: `dump mrt /dev/stderr 2>>archive` replaced the archive

**Who found it.** A tester of the manual's caveats.

**How it showed.** The earlier dumps were gone.

**The cause.** A descriptor was recognised only if the name itself lay under /proc.

**The fix.** Links are followed one at a time, and any step under /proc counts.

**The test.** `a_file_that_is_named_by_its_descriptor_is_not_replaced`, and the case `dump_replaces_an_appended_file`.

**The cost.** None.
