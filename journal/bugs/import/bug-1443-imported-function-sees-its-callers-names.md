# Bug 1443: a function saw its caller's names

**Who found it.** A tester of clients and migration.

**How it showed.** A parameter hid a `define` in the function that was called next, an attribute that was passed was read after its change, and a variable in a block was dropped.

**The cause.** Scopes are copied, and arguments are passed as text.

**The fix.** Each of the three is listed.

**The test.** `what_bird_or_junos_reads_in_another_way_is_listed`, and the case `imported_function_sees_its_callers_names.py`.

**The cost.** Such a file has one more line to deal with.
