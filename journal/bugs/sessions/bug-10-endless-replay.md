# Bug 10: connections that came and went kept a takeover from ending

**How it showed.** Some addresses of one slot connected and hung up 2,000 times a second, and the slot's owner crashed. After 35 s a client still had a
withdrawn prefix, and lacked a third of the new ones.

**Cause.** A new owner feeds nothing until it has replayed its sessions' input. It took the replay for over only when all the slot's sessions, new ones too, had
nothing to commit at the same instant.

**Fix.** The replay uses the withdraw barrier's rule: only the sessions that were taken over count, and each only until it has been drained once.

**Test.** `a_takeover_ends_although_some_connection_is_always_ending`, in `node/src/sessions/slot/restart_tests.rs`. The case is `connections_hold_replay`,
in which the client's table is now right after 0.08 s.

**Cost.** None that we know of.

**A second reader** checked by reading that a session which is passed over still holds the next barrier. The case passed again.
