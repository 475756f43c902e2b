# Bug 1211: a reset still hides a Cease from the operator

Open.

**Who found it.** A tester of the fix of bug 971, which mended only BMP.

**How it showed.** A peer with the N bit sent a Cease and a reset 40 times. BMP had 39 of the Ceases, and the log 7. `events` and `show peer` name only the reset (`reset_still_hides_a_notification.py`).

**The cause** (read). The reset is reported before the Cease is parsed. `handle_notification` then replaces BMP's cause, but not the reason in words.

**What may work.** Report the late cause as an event of its own. Replacing `why_lost` is not enough: the event has often left by then, and `take_late_ending` relies on the old text. No fix was tried.
