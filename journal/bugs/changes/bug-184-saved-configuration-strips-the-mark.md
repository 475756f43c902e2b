# Bug 184: a configuration that had got past bug 148's refusal still took ONLY_TO_CUSTOMER off

**How it showed.** By reading, and then in tests. A node whose saved file was corrupt, or was that of a cluster of one that now grew, started from a file that a new node is refused, with only a warning.
Its file was not held against the memory budget either. And a saved configuration, or a rollback to one, went on removing the mark beside a role, so that routes could leak. Neither was run on real processes.

**Cause.** The fix of [bug 148](../families/bug-148-only-to-customer-removed.md) only refused new texts. `stratus run` asked whether anything was saved, and not whether that would be used.

**Fix.** Where any group has a role, every text is read as if it neither discarded nor removed attribute 35. A new one is still refused, so that the operator knows. And a file counts as new unless the saved configuration prevails over it.

**Tests.** `only_to_customer_cannot_be_taken_off_where_roles_are_in_use` and `a_node_returns_with_a_file_that_is_now_refused_but_no_new_one_starts_from_it` were extended, and each fails without its half of the fix.

**Cost.** Such a saved configuration changes its meaning with the upgrade, for which all nodes stop anyway. `config show` still has the line that is ignored. A node with a corrupt disk needs a correct file, as one with an empty disk does.

**Wrong guess.** The earlier test saved the word "saved", and so itself showed a corrupt disk getting through.

**A second reader** followed every caller of the two parsers, and found nothing. The text is kept as it was written, so edits and the history are untouched. Every node, and both sides of a diff, read it in the same way, and it first
takes effect at a start, so no session ends for it. `prevails` agrees with what the member does with the disk. This was only read, apart from the tests.

**Another reader** saw each test fail without its half of the fix, and tried saved terms that do nothing else, name 35 twice or among others, or are used on export. Each was read as the same text without 35, and refused as a new one.
