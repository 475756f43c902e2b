# Bug 356: the new program could not disable a peer on nodes of the release before

**Who found it.** A tester of the operator's tools.

**How it showed.** `peer disable` failed with "unknown field `no_wait`".

**The cause.** The query always had that field.

**The fix.** It is left out when it is false.

**The test** is `a_node_that_cannot_wait_for_a_change_is_not_told_to`. The case `new_command_cannot_disable` needs the earlier program in `OLD_STRATUS`, and so is not in the list.

**The cost.** None.
