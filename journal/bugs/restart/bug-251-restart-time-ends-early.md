# Bug 251: the Restart Time ended up to a second early

**Who found it.** A tester of graceful restart.

**How it showed.** A peer lost its connection again while an End-of-RIB was awaited. Its routes went 4.1 s into a Restart Time of 5 s (`restart_time_ends_early`).

**The cause.** The journal counts whole seconds, and the second that was running for the earlier wait became the first of the new one.

**The fix.** `Staleness` names the second that is running, and begins another whenever a wait begins afresh. The timer starts again when that name changes. A refresh that begins while another wait is running gets one second more.

**The test.** `the_restart_time_is_whole_whatever_was_being_waited_for`, and `a_refresh_that_begins_within_a_second_gets_its_whole_time`.

**The cost.** The record changes (version 7 of the protocol).
