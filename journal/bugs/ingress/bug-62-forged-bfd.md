# Bug 62: one forged BFD packet ended an uplink

**How it showed.** `testing/cases/rack_stranger.py bfd`: a stranger in the rack said "Down" in the router's name, with no discriminator of ours.

**Cause.** RFC 5880 lets a packet name no session, for the first contact. We accepted such a packet in every state.

**Fix.** While a session is up, it takes only packets with its own discriminator, which is random, or with the router's if that looks random too.
Some routers count theirs up from 1 or another round number, so one with fewer than eight bits set proves nothing.

**Test.** `a_packet_that_names_no_session_does_not_end_one_that_is_up` in `bfd/src/tests.rs`, which fails without it.

**Cost.** A router that has restarted, or that counts its discriminators and has timed us out, is noticed after the detection time, 0.3 s, and not at its first packet. This departs from section 6.8.6.

**A wrong guess.** That no such packet need be taken while the session is up. A router that has stopped hearing us says so with one, and a test rightly wants that heeded at once.

**A second reader** read the fix. A session that is not up yet still believes a stranger, but has no uplink to end.
