# Bug 989: a mistake elsewhere in the file cost a node its second address

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** The node no longer listened there, and the first switch's failure ended every session.

**The cause.** `OwnFile` did not read that key, and then overwrote the saved value with none.

**The fix.** It reads the key. If the entry has an unknown key, which may be that one mistyped, the saved address stays.

**The test.** `a_mistake_in_the_file_costs_no_second_address`, and the case `mistake_in_the_file_drops_the_second_path`.

**The cost.** None.
