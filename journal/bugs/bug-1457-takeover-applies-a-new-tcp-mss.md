# Bug 1457: a takeover applies a new `tcp_mss`

**Who found it.** A tester of the operator's tools.

**How it showed.** An old connection changed its segment size at a takeover, though the manual says that the key applies from the next connection. No harm was seen.

**The cause.** The new owner computes the size from the present configuration, as the journal does not have it.

**The fix.** Not tried. It needs a field in the session's journal and in the hand-over format.

**The test.** The case `takeover_applies_a_new_tcp_mss.py`.

**The cost.** The case is expected to fail.
