# Bug 1211: a reset still hid a Cease from the operator

**Who found it.** A tester of the fix of bug 971, which mended only BMP.

**How it showed.** A peer with the N bit sent a Cease and a reset 40 times. BMP had 39 of the Ceases, and the log 7.

**The cause.** The reset is reported before the Cease is parsed.

**The fix.** The Cease is then an event of its own, `before that reset: received ...`. It becomes the peer's last error, and is no second flap.

**The test.** `a_notification_that_a_reset_has_overtaken_is_the_last_error_and_no_second_flap`, and the case `reset_still_hides_a_notification`.

**The cost.** None. A failover between the reset and the parsing still loses the event.
