# Bug 1004: `config check` quoted a password from a list

**Who found it.** A tester of the manual's caveats.

**How it showed.** A line after `password = [` was shown in the error.

**The cause.** Only the line right after the key was hidden.

**The fix.** No line is quoted while a list or inline table is open that began after a key like `password`.

**The test.** `no_excerpt_shows_a_value_whose_key_is_on_an_earlier_line`, and the case `bracket_shows_a_password`.

**The cost.** None.
