# Bug 1532: a broken password with a quote showed its tail

**Who found it.** A tester of the fixes to rollbacks, disks and `import`.

**How it showed.** Bug 1459 still showed after an escaped quote, or with no quote.

**The cause.** Its fix counted quotes.

**The fix.** A line is hidden after any line with a password that is no valid TOML by itself.

**The test.** The case `broken_password_with_a_quote_shows_its_tail.py`.

**The cost.** A few harmless excerpts are hidden too.
