# Bug 3148: after a takeover, a silent peer's TCP-AO key can be deleted unrefused

**Open.**

**Who found it.** A tester of access.

**How it showed.** With a router that was silent for 2 s, the change passed with "No session is reset", and the hold timer ended the session.

**The cause.** By reading: The new owner does not know the peer's key until the peer sends a segment.

**What is left.** No fix has been tried. The proposal: Journal that key, or count an unknown one as any.

**The test.** `key_in_use_goes_after_a_takeover.py`, which is expected to fail.
