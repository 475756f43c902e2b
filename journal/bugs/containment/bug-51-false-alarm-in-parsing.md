# Bug 51: one false alarm in parsing quarantined a peer

**How it showed.** The decoder was interrupted once, as a sound one is when its machine stalls, and the peer was quarantined (`testing/cases/parse_false_alarm.py`).

**Cause.** Import, best path and export try again after an interruption. Parsing did not, as it changes the Adj-RIB-In.

**Fix.** Decoding changes only its own buffers, so it is tried again with others, and a false alarm costs nothing. An Adj-RIB-In that was interrupted cannot be trusted, so that still resets the session. But
the peer is quarantined only if the message fails again on an empty one, or if it has had such an alarm on that thread before. A standby, which had only the quarantine to tell the owner with, now says so itself.

**Wrong guess.** Resetting the session for every first alarm is simpler, but ends an honest session that need not end.

**Test.** `a_peer_is_quarantined_only_if_parsing_is_interrupted_twice`.

**Cost.** One more guarded call for each message, and a real loop is met twice. The standby's new message changes the protocol.

**A second reader** reran the case and read the change. A false alarm inside the Adj-RIB-In still costs the session, and no test sends `Order::Unparsed`.
