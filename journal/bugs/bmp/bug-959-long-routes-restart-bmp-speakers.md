# Bug 959: one peer's long routes restarted each BMP speaker in turn

**Seen.** A tester of sizes and limits found it. With 470 /48s that shared an attribute of nearly 65,535 bytes, the speaker logged an endless loop, lost 36 MiB at each attempt, and restarted.

**Cause.** An excerpt counts a shared attribute set once, but each UPDATE repeats it. All UPDATEs of an excerpt were written in one unit of guarded work, which took more than the guard's 32 MiB.

**Fix.** `bmp/src/updates.rs` counts what the routes will take on the wire. At 256 KiB the comparison writes them, and goes on when the connection has room.

**Test.** `routes_that_each_fill_an_update_are_written_a_few_at_a_time`, and `long_routes_restart_each_bmp_speaker.py`.

**Cost.** Routes of one excerpt that fall into different batches no longer share an UPDATE.
