# Bug 1457: a takeover applies a new `tcp_mss`

**Who found it.** A tester of the operator's tools.

**How it showed.** An old connection changed its segment size at a takeover, though the manual says that the key applies from the next connection. No harm was seen.

**The cause.** The new owner computed the size from the present configuration, as the journal did not have it.

**The fix.** A connection's first record holds the `tcp_mss` that it was opened under, beside its password. So does the hand-over format. Release 0.2.0 sends none, so its sessions get the configured one.

**The test.** `a_successor_keeps_the_tcp_mss_that_the_connection_was_opened_under`, and the case `takeover_applies_a_new_tcp_mss`.

**The cost.** A new field, so protocol 18.
