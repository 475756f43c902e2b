# Bug 1607: a description passed for a second id

**Who found it.** A tester of the operator's tools.

**How it showed.** A valid file had a description with the lines `[cluster B] ...` and `circuit id 4711`. `cluster recover` said that the id was mistyped.

**The cause.** `identity_of` reads line by line, as the file may be broken, and took the lines of a string for keys.

**The fix.** It skips values that are strings of several lines, as the TOML lexer finds them. If any string is left open, every line counts as before, so that a missing quote hides no id. Parsing the whole file was rejected: a node needs the id before it knows how much memory the file may take.

**The test.** `a_text_of_several_lines_says_nothing_about_the_id`, and the case `description_passes_for_a_second_id.py`.

**The cost.** None.
