# Bug 1192: BIRD's stack of two labels became a prefix that nobody had announced

**Who found it.** A tester of the fixes to the address families.

**How it showed.** A default route with the labels 100 and 16001 reached clients as 3.232.17.0/24, and outlived its withdrawal (`birds_label_stack_makes_a_lasting_phantom.py`).

**The cause.** The first fix of [bug 912](bug-912-label-without-bottom-bit.md) read one label where both readings made sense. BIRD 2.0.12 has no Multiple Labels capability. No release had this.

**The fix.** The stack wins again, unless one of its further labels would have a traffic class.

**The test.** `bug_1192_the_groups_key_says_which_is_meant`.

**The cost.** Part of bug 912 was open again, until `ambiguous_labels` replaced the guess.
