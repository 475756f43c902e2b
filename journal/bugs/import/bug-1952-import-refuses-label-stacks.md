# Bug 1952: an imported file refused label stacks that the old reflector accepted

**Who found it.** A tester of the fix of [bug 912](../families/bug-912-label-without-bottom-bit.md), which caused it. No release had it.

**How it showed.** `import` wrote no `ambiguous_labels` for a labelled unicast peer, and listed nothing. BIRD and FRR read such routes as stacks, and Stratus refused them.

**The fix.** `import` writes `ambiguous_labels = "stack"` for such peers. It does so for Junos too, whose reading was not tried.

**The test.** `bug_1952_labelled_peers_may_go_on_sending_stacks`.
