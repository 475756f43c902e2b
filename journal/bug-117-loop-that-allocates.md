# Bug 117: a loop that allocated lost all that it had taken

**How it showed.** In a test, a guarded loop that kept what it allocated lost all of that when it was interrupted: 23 MiB with the smallest blocks, where the test stops. One peer may cause eight interruptions or more on each node.

**Cause.** The watchdog counts only time, and an interruption runs no destructor.

**Fix.** The allocator counts what each unit of guarded work takes. Beyond 4 MiB it notes the unit's further blocks, and frees them if the unit is interrupted. At 32 MiB, or 16,384 such blocks, it interrupts the unit itself.
No call counts for more than 8 MiB, so a sound unit may grow a few tables of any size.

**Test.** `a_loop_that_allocates_loses_little_and_a_stage_that_grows_tables_is_left_alone`.

**Cost.** A few loads for each allocation, and 384 KiB for each watched thread. Freeing relies on the rule that a stage, outside of `guard::lasting`, changes only what its caller forgets.

**Wrong guess.** To free all that the unit had allocated. The cache of a regular expression is made inside a stage and outlives it. And a limit alone would have to be so low that a sound unit could reach it.

**Not covered.** Up to 4 MiB are still lost each time, and so is the Adj-RIB-In of a session whose parser was interrupted. A vector that doubles can reach 64 MiB before it is stopped.

**A second reader** found that the freeing was not sound, as several things outlive a stage. The cache of one long AS-path expression took 12 MB. An interruption freed most of it, and the process ended with a double free when the configuration was dropped.
By reading, the same could befall a route's path ids, the text of a panic, and all that parsing keeps: the session's state, finished frames and lines of the log.
These now run in `guard::lasting`, where blocks are counted and never freed. To find them we read what each stage borrows mutably, and searched `bgp`, `config` and `rib` for shared state that can change. Those three crates have no log.
`an_interruption_frees_nothing_of_an_expressions_cache` fails without it, and the first test now covers `lasting`. No test shows that the other places use it.

The cost is that a loop in parsing, but for the first try of the decoder, loses up to 32 MiB and not 4. That quarantines its peer at once. And the compiler does not check the rule: a new cache in a stage must use `lasting`.
