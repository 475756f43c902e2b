# Bug 1609: names reached the terminal raw in listings

**Who found it.** A tester of the operator's tools.

**How it showed.** `show route --refused` printed a carriage return and an escape sequence from the name of a term.

**The cause.** The fix of bug 1460 cleaned only answers that are printed whole, and spared carriage returns.

**The fix.** Streamed listings and errors are cleaned too. A carriage return stays only before a line feed, so that `config show` keeps the line ends of a file. A line feed in a name still begins a new line, but erases nothing.

**The test.** `no_name_overwrites_its_line`, and the case `names_reach_the_terminal_in_listings.py`.

**The cost.** One more pass over the text of a listing; not measured.
