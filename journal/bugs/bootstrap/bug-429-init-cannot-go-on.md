# Bug 429: `init` could not go on after writing a key

**Who found it.** A tester, by reading.

**How it showed.** A run that failed between a key and its certificate made every later one fail with "File exists".

**The cause.** The two were written one after the other, and nothing is overwritten.

**The fix.** Both are written under other names first, and then renamed. The next run finishes that, or begins again. Any other key without a certificate is refused, with advice.

**The test** is `a_run_that_fails_between_a_key_and_its_certificate_…`.

**The cost.** Each file is synced.

**Wrong guesses.** To certify whatever key is there. An operator may have deleted the certificate because that key was stolen.
