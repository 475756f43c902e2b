# Bug 389: an error showed a password under a misspelt key

**Who found it.** The author, who tried a lead that had only been read.

**How it showed.** `passwd = "…"` at the end of a section that takes any key, such as `[igp.costs]`, was quoted whole by `config check`.

**The cause.** Only a key that the parser did not know ended the excerpt, and there it knows all.

**The fix.** An excerpt hides the value of any key that is neither in the schema nor an address.

**The test.** `nor_is_one_that_stands_in_the_wrong_section`, which now has such keys too, and the case `misspelt_password_in_an_error`.

**The cost.** None.
