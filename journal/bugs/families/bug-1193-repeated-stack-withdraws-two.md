# Bug 1193: a withdrawal that repeated a stack removed a second route

**Who found it.** A tester of the fixes to the address families.

**How it showed.** The withdrawal of 10.0.0.0/8 with the labels 100 and 16001 also removed 3.232.17.10/32 (`repeated_stack_withdraws_another_route.py`).

**The cause.** That of [bug 1192](bug-1192-birds-stack-makes-a-phantom.md): the reading with one label always applied.

**The fix.** The same. Both readings still apply to a stack that begins with label 0, or has a traffic class.

**The test.** `bug_1193_a_repeated_stack_withdraws_only_its_own_route`.

**The cost.** None.
