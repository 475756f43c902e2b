# Bug 430: an error quoted a password that stood on the line after its key

**Who found it.** A tester of the operator's tools.

**How it showed.** With a comment after the sign, the sign on the next line, a quoted key or a string of several lines, `config check` printed the password's line if that had a mistake.

**The cause.** Such a line was hidden only if the text above it ended in exactly `password =`.

**The fix.** The tokens decide. No line is quoted that begins with a value, or the rest of one, whose key is further up, whatever the key.

**The test.** `no_excerpt_shows_a_value_whose_key_is_on_an_earlier_line`, and the case `wrapped_password_in_an_error`.

**The cost.** An error in any other value that is written so has only its line's number.
