# Bug 474: extended messages were offered, and then refused

**How it showed.** By reading RFC 8654 section 4. A speaker that offers the capability must accept 65,535 bytes, and its peer may send them without offering it too. We ended such a session with Bad Message Length.

**The cause.** One limit served both directions, and needed both offers.

**The fix.** What we accept follows our offer alone. The least receive window grows to a long message when its header arrives. To grow it beforehand would give every ordinary peer 64 kB that pacing cannot take back.

**The test.** `a_long_message_is_accepted_if_we_have_offered_that_whatever_the_peer_has`.

**The cost.** A field in the session's dialect.
