# Bug 426: the command of a `Missing` line was refused if it removed the keeper

**Who found it.** A tester of the operator's tools. The fix of bug 418 caused it.

**How it showed.** Four nodes were restored from before the removal of a fifth, which joined and kept the only copy of that. The command that `show cluster` named was refused, because of that very file.

**The cause.** The log refuses to remove a node with kept files, and cannot see what is in them.

**The fix.** A node that is asked to apply a text which removes it first withdraws the names of its files that have this text. The log's rule is the same. If the change fails, the names return after 10 s.

**The test** is `a_kept_text_may_remove_its_keeper_but_no_other_may`, and the case `kept_file_bars_its_own_return`.

**The cost.** One more entry. A second node that the text removes must still be rid of its own kept files first, and the error names them.
