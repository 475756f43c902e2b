# Bug 3344: an appended certificate authority is ignored after a missing line break or a byte order mark

**Open.**

**Who found it.** A tester of the operator's tools.

**How it showed.** The next step of replacing the authority then kept a sound node from joining.

**The cause.** By reading: The PEM reader skips a `BEGIN` that does not start its line, and one certificate is enough.

**What is left.** No fix has been tried. The proposal: Refuse a file that has more such marks than certificates.

**The test.** `appended_authority_is_ignored.py`, which is expected to fail.
