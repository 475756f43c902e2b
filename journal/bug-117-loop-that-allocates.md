# Bug 117: a loop that allocated lost all that it had taken

**How it showed.** In a test, a guarded loop that kept what it allocated lost all of that when it was interrupted: 23 MiB with the smallest blocks, where the test stops. One peer may cause eight interruptions or more on each node.

**Cause.** The watchdog counts only time, and an interruption runs no destructor.

**Fix.** The allocator counts what each unit of guarded work takes. Beyond 4 MiB it notes the unit's further blocks, and frees them if the unit is interrupted. At 32 MiB, or 16,384 such blocks, it interrupts the unit itself.
No call counts for more than 8 MiB, so a sound unit may grow a few tables of any size.

**Test.** `a_loop_that_allocates_loses_little_and_a_stage_that_grows_tables_is_left_alone`.

**Cost.** A few loads for each allocation, and 384 KiB for each watched thread. Freeing relies on the rule that a stage changes only what its caller forgets.

**Wrong guess.** To free all that the unit had allocated. The cache of a regular expression is made inside a stage and outlives it. And a limit alone would have to be so low that a sound unit could reach it.

**Not covered.** Up to 4 MiB are still lost each time, and so is the Adj-RIB-In of a session whose parser was interrupted. A vector that doubles can reach 64 MiB before it is stopped.
