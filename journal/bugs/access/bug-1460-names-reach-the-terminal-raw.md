# Bug 1460: names reached the terminal raw

**Who found it.** A tester of the operator's tools.

**How it showed.** `config diff` printed an escape sequence from a policy's name.

**The cause.** Only some texts were cleaned, each at its source.

**The fix.** The command replaces control characters in every answer that it prints whole. Bug 1609 added streamed listings and errors.

**The test.** The case `names_reach_the_terminal_raw.py`.

**The cost.** None.
