# Bug 1119: a reconnection forgot that BFD was up

**Who found it.** A tester.

**How it showed.** A peer that died between its return and its next BFD packet was left to the hold timer.

**The cause.** The new session's BFD begins in Down.

**The fix.** The new session inherits only the deadline, which any BFD packet cancels. At the deadline it probes the new connection, as the peer may have returned with new BFD, or with none.

| the peer | verdict |
| --- | --- |
| answers no TCP probe for a second, or for its detection time | BFD has failed |
| answers, and had no C bit or has sent a message since its return | it lives |
| had the C bit, and only its kernel answers | BFD has failed once we have called in vain, by default after 10 s |

**The test.** `a_router_whose_bfd_ends_as_it_returns_is_given_up_only_without_another_sign_of_life`, and the case `reconnection_forgets_that_bfd_was_up`.

**The cost.** The last row also closes, once, a live router that drops its BFD without AdminDown, returns within the detection time, and then sends nothing. RFC 5882 section 4.3.1 asks for that.

**Wrong guesses.** To inherit the whole BFD session ([the patch](../../../experiments/inherit-bfd.patch)). That caused [bug 1210](bug-1210-inherited-bfd-closes-a-returning-peer.md).
