# Bug 24: a stranger's ICMP silenced the heartbeats

**How it showed.** `testing/cases/icmp_silences_heartbeats.py`: 17 Mbit/s of "port unreachable" took a healthy node out, and ten times that ended every session.

**Cause.** Heartbeats left by a connected UDP socket. The kernel keeps an ICMP error for such a socket, and the next send reports it and sends nothing.

**Fix.** They leave by a second socket on the same port, which is not connected and so is told of no errors. The connected one still receives, and reads on after an error.
BFD's receiving socket had the same flaw the other way round: an error ended the reading, and left the router's packet unread. It reads on too.

**Tests.** `a_forged_icmp_error_costs_no_heartbeat` in `stratus/src/links/tests.rs`, and `a_forged_icmp_error_hides_no_bfd_packet` in `threads/bfd.rs`.
Both forge the ICMP in a namespace, and fail without the fix.

**Cost.** One more socket for each other node. A forged error still wakes the control thread, as a forged datagram does.

**Not taken.** Trying a send a few times. A faster flood would win that race.

**A second reader** read the fix, and found no hole.
