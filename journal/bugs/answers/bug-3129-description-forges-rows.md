# Bug 3129: a line break in a description forges lines of output

**Open.**

**Who found it.** A tester of access.

**How it showed.** `show summary` listed a peer that does not exist, and a variable's name gave a preview a false "No session is reset."

**The cause.** By reading: `terminal.rs` keeps line breaks, and neither tables nor previews escape them.

**What is left.** No fix has been tried. The proposal: Escape each cell and each name.

**The test.** `description_forges_rows.py`, which is expected to fail.
