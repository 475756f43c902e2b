# Bug 390: a difference that could not be printed counted as seen

**Who found it.** The author, who tried a lead that had only been read.

**How it showed.** `config diff`, `history` and `rollback --dry-run` failed on a full disk. The next `apply` or `rollback` then undid another operator's change.

**The cause.** They noted the version before they printed.

**The fix.** They note it afterwards.

**The test.** The case `unprinted_diff_counts_as_seen`.

**The cost.** A reader such as `head` that closes the pipe early has seen nothing.
