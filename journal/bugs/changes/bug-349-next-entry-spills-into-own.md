# Bug 349: a node still guessed its own entry from a refused file

**Who found it.** A tester of the operator's tools.

**How it showed.** In one node's file the next entry's heading was forgotten, or the file broke off within a line, or it had moved to the default folder of certificates and had a mistake elsewhere. After a loss of power the cluster did not form.

**The cause.** [Bug 221](../bootstrap/bug-221-draft-keeps-cluster-down.md) believed what the parser had made of a table with an error in it. And its last mend preferred the saved folder even to a flawless `[cluster]`.

**The fix.** Nothing is taken from a table that has an error of syntax within it. A flawless `[cluster]` without `certificates` means the default.

**The test** is `nothing_is_guessed_from_a_table_with_a_mistake_in_it`, and the case `next_entry_spills_into_own` in its three forms.

**The cost.** None.
