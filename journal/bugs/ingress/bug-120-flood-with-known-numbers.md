# Bug 120: a flood with the right sequence numbers stopped other flooded sessions' packets

**How it showed.** The guarantees say that such a flood may cost the one session whose numbers it has. But every peer knows the numbers of its own sessions, and a few blind forgeries make a bystander's count as flooded too.
In a test of a door, 400 such floods stopped a bystander's segments. On real processes it did not get that far: at 250,000 packets a second the shared queue dropped under a tenth of them,
no session ended, and announcements took under a second.

**Cause.** All flooded connections shared one queue in the kernel, and 1,024 token buckets at a door, by a hash that anybody could compute.

**Fix.** Each has a bucket of its own, and the hash for the other buckets is secret. When that queue gets over 30,000 frames a second, the loudest connections are put into another for 2 s (`door/flooded.rs`).

**Tests.** `floods_with_the_right_numbers_stop_no_other_flooded_connection_at_a_door` and `a_flood_with_the_right_numbers_is_put_out_…`, in `node/src/steering/door/tests.rs`, failed before the fix.
The case `flood_with_known_numbers` passed before it too.

**Cost.** A blind flood of over 2.5 million packets a second on one session's ports, or a flooded session that itself sends 30,000, now counts as loud. No format changes.

**What cannot be mended.** Whoever reads a session's packets can end that session. Without a password one reset with the right number does it. With one he can send copies of the peer's own signed segments, and the kernel's filter,
which has no memory, cannot tell a copy from the original.

**A second reader** ran the case again, and saw the buckets' test fail without them. **The fix had let a blind flood reach an honest connection.** Loud connections were put among the frames of no connection, and a bystander is easily made loud:
by 300 sessions that send 100 frames a second each, and a blind flood of under 10,000 on its ports, or by a blind flood that guesses the first byte. Its real segments then shared a queue with the whole flood, which they had not before.
Now the loud have a queue of their own, which also takes only segments with about the right number. `a_bystander_that_is_taken_for_loud_…` fails without that, and `each_kind_of_frame_…` runs the filter for both families. It was not shown on real processes.
That costs one more queue, and 40 of the Bloom filters' 1,100 words. Such a bystander still shares a queue with floods that have the right numbers, as all did before the fix.
