# Bug 1442: a function without a last `return` was false

**Who found it.** A tester of clients and migration.

**How it showed.** BIRD rejects the route then, and Stratus accepted it.

**The cause.** The reader did not ask for that `return`.

**The fix.** Such a condition is listed.

**The test.** `what_bird_or_junos_reads_in_another_way_is_listed`, and the case `imported_function_without_a_return_is_false.py`.

**The cost.** Such a file has one more line to deal with.
