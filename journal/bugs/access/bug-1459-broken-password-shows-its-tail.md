# Bug 1459: a broken password showed its tail

**Who found it.** A tester of the operator's tools.

**How it showed.** `config check` quoted the rest of a password whose line was broken, if it had `=` or began with `[`.

**The cause.** Such a line was taken for one that stands alone.

**The fix.** It is hidden after a password with an open quote, and so is the value of a key that has lost its first letters.

**The test.** `no_excerpt_shows_a_value_whose_key_is_on_an_earlier_line`, and the case `broken_password_shows_its_tail.py`.

**The cost.** None.
