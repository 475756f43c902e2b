# Bug 250: a takeover lost a signed peer's reset

**Who found it.** A tester of TCP-MD5.

**How it showed.** Signed peers reset their connections just after their node had died. The hold timer ended their sessions, and so their graceful restart (`signed_reset_lost_in_takeover`).

**The cause.** The replay buffer kept only segments with data. A new owner counted on a second reset, which Linux does not send for a signed connection.

**The fix.** It keeps resets too. And a signed reset counts if it is further on in the window, as the data before it may have been lost with the owner. It cannot be blind, which is what RFC 5961 guards against.

**The test.** `a_reset_is_given_back_too_and_a_bare_ack_is_not`, and `a_signed_reset_also_counts_further_on_in_the_window`.

**The cost.** If a Cease was among the lost data, a signed peer's routes now stay for its Restart Time, as an unsigned peer's do. The hold timer used to end them sooner (`signed_reset_passes_a_cease`, which still fails).
Nothing tells that from a crash behind lost UPDATEs, and a false withdrawal is worse than a late one.

**Wrong guesses.** That a reset could share its place with data. It has the number at which an unacknowledged Cease begins, and displaced that (`reset_displaces_a_cease`).
Resets are now kept apart, and replayed last (`resets_neither_displace_nor_overtake_data`).
