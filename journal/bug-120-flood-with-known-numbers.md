# Bug 120: a flood with the right sequence numbers stopped other flooded sessions' packets

**How it showed.** The guarantees say that such a flood may cost the one session whose numbers it has. But every peer knows the numbers of its own sessions, and a few blind forgeries make a bystander's count as flooded too.
In a test of a door, 400 such floods stopped a bystander's segments. On real processes it did not get that far: at 250,000 packets a second the shared queue dropped under a tenth of them,
no session ended, and announcements took under a second.

**Cause.** All flooded connections shared one queue in the kernel, and 1,024 token buckets at a door, by a hash that anybody could compute.

**Fix.** Each has a bucket of its own, and the hash for the other buckets is secret. When that queue gets over 30,000 frames a second, the loudest connections are put out of it for 2 s, among the frames of no connection (`door/flooded.rs`).

**Tests.** `floods_with_the_right_numbers_stop_no_other_flooded_connection_at_a_door` and `a_flood_with_the_right_numbers_is_put_out_…`, in `node/src/steering/door/tests.rs`, failed before the fix.
The case `flood_with_known_numbers` passed before it too.

**Cost.** A blind flood of over 2.5 million packets a second on one session's ports, or a flooded session that itself sends 30,000, now counts as loud. No format changes.

**What cannot be mended.** Whoever reads a session's packets can end that session. Without a password one reset with the right number does it. With one he can send copies of the peer's own signed segments, and the kernel's filter,
which has no memory, cannot tell a copy from the original.
