# Bug 405: a flood of hidden routes kept End-of-RIB from prompt clients

**Who found it.** The author, from a doubt in the file of bug 234.

**How it showed.** Feeds changed 600,000 routes with NO_ADVERTISE as fast as they could. Three or four of four new clients had no End-of-RIB after 25 s (`hidden_flood_keeps_end_of_rib_away`). That breaks G13.

**The cause.** A marker waits for each hidden decision to be proven, and a session keeps 1 MiB of such lines. Beyond that all are dropped, and the next pass finds them again. In a flood every pass had too many.

**The fix.** A hastened closing pass stops after each 256 KiB of lines, and settles those that are behind it (`export/settle.rs`). Lists that were lost before it are made again by that very pass.

**The test.** `more_hidden_routes_than_a_session_can_defer_keep_no_marker_away`. The case's clients now wait for 6 to 11 s.

**The cost.** Such a pass stands still for a barrier at each stop, within the limits of any settling, and may keep 2 MiB of lines. A route that is announced at a stop is sent again by the next pass. The cursor has one more state (protocol 9).
